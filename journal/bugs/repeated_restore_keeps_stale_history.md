# A repeated restore keeps the stale history that the first one has continued

**Found by.** An independent tester (a model), in 2 of 500 seeds with `--restore`, and then on real processes, also with 0.4.0.

**Symptom.** A file is changed while one member is down. A restore lacks both later members, and the cluster runs. A repeated restore has all servers, but
still lists the file. It was `outdated` on real processes. In the seeds it was `damaged`, and in the traced one a truncate had freed codewords of the stale replica.

**Cause.** The first restore activates the stale replica in a higher epoch. `find_objects` takes that for the newest history, and leaves the returned
replicas without a reference. They stay on their disks until `fsck --repair`.

**Fix.** None was attempted. `select_branch` would have to judge the earlier branch without the replicas that the later one has forked. In both seeds a
repack had also frozen the file's objects in that branch, so the earlier label would resume objects that have committed a freeze.

**Test.** The expected failure `repeated_restore_keeps_stale_history`. The simulator's model rightly refuses the `damaged` outcome.
