# A waiting `fchmod` blocks a file's writes in a metadata outage (open)

**Found by.** An independent tester (a model).

**How it showed.** Without a metadata majority, an overwrite waited for the whole outage behind another thread's `fchmod` or `fsetxattr`. 0.3.0 does so too.

**Cause (inferred).** The kernel holds the inode lock until the mount answers that call, and every write takes the lock.

**Fix.** None was attempted. Only a reply releases the lock. A success would confirm a change that is not stored, and a hard mount promises to wait instead of failing.

**Test.** The expected-failure test `chmod_blocks_writes_in_metadata_outage`.

**Evidence from the source of Linux 7.3-rc7.** `chmod_common` (`fs/open.c`) holds the inode lock exclusively across `notify_change`, in which FUSE waits for the reply. `fuse_dio_lock` (`fs/fuse/file.c`) takes that lock,
at least shared, before any `WRITE` is sent. The mount never sees the waiting write.
