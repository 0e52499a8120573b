# A repeated restore keeps the stale history that the first one has continued

**Found by.** An independent tester (a model), in 2 of 500 seeds with `--restore`, and then on real processes, also with 0.4.0.

**Symptom.** A file is changed while one member is down. A restore lacks both later members, and the cluster runs. A repeated restore has all servers, but
still lists the file. It was `outdated` on real processes. In the seeds it was `damaged`, and in the traced one a truncate had freed codewords of the stale replica.

**Cause.** The first restore activates the stale replica in a higher epoch. `find_objects` takes that for the newest history, and leaves the returned
replicas without a reference. They stay on their disks until `fsck --repair`.

**Partial fix.** If every object of the earlier label has forked, `select_branch` judges that label without the replicas that the later branch has used,
and selects it if the table finds it intact. No replica of the later branch remains, so its freezes and truncates do not matter. The file is listed
only if that branch has left its first generation, which every write and truncate does. With one object on real processes, 0.4.0 listed the file as `outdated`.
The fix listed nothing in 3 of 3 runs, and the run that read the file got the later content.

**Still open.** With two objects, the same steps still gave `outdated`. The fix excludes a file with an object that has not forked. From reading: that object has
committed the later branch's generation, so it would skip a pending truncate of the earlier label, and it may have committed a freeze. Its write set also
looks complete although its own later members may still be absent. Each could turn a listed file into a wrong one that is not listed.

The two seeds were not reproduced: seeds 0 to 499 passed before the fix too. So nothing shows that their `damaged` outcome is fixed.

**Tests.** `a_repeated_restore_replaces_a_stale_history_by_that_of_the_returned_replicas`, which failed without the fix. The expected failure
`repeated_restore_keeps_stale_history` now has two objects. The simulator's model rightly refuses the `damaged` outcome.
