# One slow server link slowed the writes to any shared file

**Found by.** An independent tester (a model), in the [one coordinator for each mount](../idle-leases.md).

**Symptom.** The link of an idle reader's coordinator had 150 ms of delay each way. Each append to files that were not on that server took 0.6 s, and the slowest of 12 threads' 7.6 to 9.2 s.

**Cause.** Each extension takes two round trips over that link. A mount left its coordinator only after 1 s of silence.

**Fix.** After three late replies, a recall makes the mount probe its coordinator and a random other one. It moves if that answers four times sooner. The slowest append then took 0.1 s.

**Not chosen.** The leader could omit the servers that it avoids as slow. That needs the leader, and it avoids only a few servers at once. Leaving after any late reply had [kept busy servers saturated](../idle-leases.md#what-failed).

**Test.** `a_holder_leaves_a_slow_coordinator` and `a_holder_keeps_its_coordinator_if_all_are_slow`.

**Cost.** Three probes for each comparison, at most every 30 s while the delay lasts. A move costs one subscription at each object. A link that is slow only for the writer moves nobody.
