# Synced stores are lost if a `chmod` waits in an outage (open)

**Found by.** An independent tester (a model).

**How it showed.** A mount's link was cut for 5 s, while `fchmod` or `lseek(SEEK_END)` of a mapped file waited there. Another mount extended
the file, and a program then stored to the new bytes. 16 of 16 stores were lost, although `msync` and `fsync` succeeded. Stores to the next
page got `SIGBUS`, and `sendfile` found an old end of file. With an `O_APPEND` descriptor and no cached page, 15 of 16 were lost without
such a call.

**Cause.** By the source, `begin_unleased_period` in `crates/fuse/src/kernel_inode/state/mod.rs` does not inflate the size while such a call
holds the inode lock, so the kernel keeps the old size. `fetch_pages` parks a read only if the size may be too large, so it answers before
the size has risen. The growth then drops the page with the store. Other holders of that lock should have the same effect: `chown`, `utime`,
`link`, `fallocate`, `copy_file_range` and a truncate.

**Fix.** Not fixed.

**Test.** The expected-failure test `chmod_in_outage_loses_synced_stores`.
