# `..` was the old parent on a mount with 200 ms of delay

**Found by.** An independent tester (a model).

**Symptom.** After another mount's rename, `mkdir ../result` succeeded in the old parent. 0.3.0 has the bug too.

**Cause.** The search for the new path takes three round trips, and `check_parent` gave it up after 1 s.

**Partial fix.** The search has no timeout, because it waits for no lock of the kernel.

**What remains.** The move itself keeps its timeout of 1 s, because its caller can hold a lock that it needs. Each uncached component of the new path takes round trips within that time.

**Test.** The partial fix has none.

**Cost.** That search waits in a metadata outage, like the request for the attributes that precedes it.

**Evidence from the source of Linux 7.3-rc7.** `follow_dotdot` (`fs/namei.c`) takes `..` from the cached entry, for every file system. The mount can only delay the permission check before it.
That check may run under a directory's lock that the move needs, and the request does not say so. A wait without a limit would thus be a deadlock. NFS does not move the entry at all until a program resolves the new name.

**Confirmed.** An independent reader (a model) checked in Linux 6.12 that `follow_dotdot` returns `dget_parent`, and calls no file system.

**Open.** The expected-failure test `slow_link_keeps_old_parent` shows it. No byte that was written or synced is affected, and [semantics.md](../../docs/user/semantics.md) describes the behaviour.
