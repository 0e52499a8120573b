# One hung disk kept a storage server from starting

**Found by.** An independent tester (a model).

**How it showed.** The server never registered, so its healthy disks stayed offline, and its log named no disk.

**Cause.** The start waited for every disk without a timeout.

**Fix.** Before anything else, a thread for each target flushes its directory and reads its superblock from the disk. A target that has not
answered after 20 s is logged and omitted, unless all are hung. Recovery itself has no timeout, since its duration depends on the log, so a
disk that hangs only after the probe still blocks the start.

**Tests.** `only_a_target_that_does_not_answer_is_hung`.

**Cost.** One flush and one read for each target at the start.
