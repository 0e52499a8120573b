# A limited overwrite blocks another user's `fsync`

**Found by.** An independent tester (a model).

**Symptom.** While a write of one byte waited for its user's limit, another user's `fsync` of that file on the same mount took 13.5 s. A process on
another mount waited as long for that user's `flock`.

**Cause.** The write waits before its reply (`fuse/src/dispatch.rs`), while its caller holds the inode lock in shared mode.
`fuse_fsync` takes that lock exclusively.

**Fix.** No request of a write is free of that lock. So the write [proceeds once another user's thread is blocked](../job-limits.md#waits-under-the-kernels-locks)
on its file, and its job keeps the debt. The reproducer's `fsync` takes about 1 s on an overloaded machine.

**Test.** `a_limited_write_waits_before_its_effect_and_yields_the_lock_to_other_users`.

**Cost.** That of the scans for blocked threads.

**A race in its test.** The other user was a thread with the writer's descriptor table, so its `close` waited for the writer's next write, as a `close` must. That failed CI once, and two of
about 50 runs. With a table of its own, 72 of 72 runs passed.
