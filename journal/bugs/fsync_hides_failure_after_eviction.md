# `fsync` hides a failed write-back after the kernel has evicted the inode (open)

**Found by.** An independent tester (a model).

**How it showed.** At a full quota, a program called `mmap` and `close`, stored 1 MiB and called `munmap`. Another mount renamed the file, and a lookup of the old name
evicted its inode. `open`, `fsync` and `close` then succeeded, and the file had only zeros. A remount has the same effect. 0.3.0 has it too.

**Cause (from the source).** The failure is recorded only on the mapping's handle, whose `RELEASE` has no result, and in the kernel's inode.

**Fix.** Not attempted, for lack of time. The release of a handle with an unreported failure could call `record_deferred_failure`.
But the mount does not learn when the kernel has reported a failure, so a later `fsync` would repeat it.

**Test.** The expected-failure test `fsync_hides_failure_after_eviction`.
