# One slow server link slows the writes to any shared file (open)

**Found by.** An independent tester (a model), in the [one coordinator for each mount](../idle-leases.md).

**Symptom.** The link of an idle reader's coordinator had 150 ms of delay each way. Each append to files that were not on that server took 0.6 s, and the slowest of 12 threads' 9.2 s. Before that change they took 0.6 s at most.

**Cause.** Each extension takes two round trips over that link. A mount leaves its coordinator only after 1 s of silence, and `list_coordinators` offers slow servers too.

**Open:** no fix attempted yet. The leader could omit the servers that it avoids as slow, and a mount could leave one that the list no longer has.

**Test.** The expected failure `slow_coordinator_stalls_writes`.
