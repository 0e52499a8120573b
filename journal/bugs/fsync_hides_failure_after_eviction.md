# `fsync` hides a failed write-back after the kernel has evicted the inode

**Found by.** An independent tester (a model).

**How it showed.** At a full quota, a program called `mmap` and `close`, stored 1 MiB and called `munmap`. Another mount renamed the file, and a lookup of the old name
evicted its inode. `open`, `fsync` and `close` then succeeded, and the file had only zeros. A remount has the same effect. 0.3.0 has it too.

**Cause (from the source).** The failure is recorded only on the mapping's handle, whose `RELEASE` has no result, and in the kernel's inode.

**Fix.** The kernel gets a success for every write-back. The mount records each failure on the file's `O_RDWR` handles, and in a record of its own that outlives the inode
and the worker. The first handle that reports the failure removes that record. An unmount still ends it, as on a local file system.

**Cost.** `sync_file_range` and `syncfs` no longer report such a failure.

**Test.** `quota::fsync_reports_a_failed_write_back_after_the_kernel_has_evicted_the_inode`.
