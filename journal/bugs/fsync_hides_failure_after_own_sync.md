# `fsync` hid a failure of the mount's own write-back

**Found by.** An independent tester (a model).

**How it showed.** At a full quota, a program called `mmap` and `close`, stored 1 MiB, and called `munmap`, `open` and `fsync`. If another call had made the mount
write those pages back, all of them succeeded and the file had only zeros. 0.3.0 does not have this bug.

**Cause.** The kernel reports a write-back error to a new descriptor only if no other has seen it. The mount's `sync_file_range` had seen it, and discarded it.

**Fix.** The mount records that error like a deferred page's, and `fsync` first waits for the file's running `sync_file_range` calls.
By the source, a crash of the worker between such a call's return and the record still hides the error.

**Test.** `quota::fsync_reports_a_failure_of_the_mounts_own_write_back`.

**Cost.** If `msync` has reported the same failure and no `close` follows, the next `fsync` reports it again.
