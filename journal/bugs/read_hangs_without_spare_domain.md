# A read waits for an append beside `sendfile`

**A limit of the kernel.**

**Found by.** An independent tester (a model).

**How it showed.** Without a spare failure domain an append waits. If `sendfile` read the file on the same mount at the failure, `pread` waited
for the whole outage too.

**Cause.** The kernel's `fuse_direct_io` takes the inode lock for a read if `filemap_range_has_writeback` holds, which any locked page of the
range satisfies. The page of `sendfile` is locked during the failover, and the waiting append holds the inode lock.

**Why it remains.** The read never reaches the mount's process, and only the append's reply releases the lock. An error there would break
the guarantee that writes wait. Reads need `FOPEN_DIRECT_IO` for their consistency. Other mounts are not affected.

**A shorter page read does not help.** In one run, the calls began 10 s after the failure, when page reads no longer waited for the failover. With the page cached, no `pread` waited.
With `POSIX_FADV_DONTNEED` before each `sendfile`, that of all six files waited, for 10 to 15 s until the run's end. One locked page at the moment of the check suffices, and the kernel locks it before it asks the mount.

**Failed attempt.** With [a backing inode](../backing-inode.md) and short reads that fail at once, each `pread` still waited 15 s. `sendfile` locks a page of the visible inode.
