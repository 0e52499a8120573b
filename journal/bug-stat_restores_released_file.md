# A truncate or a `stat` restores a released file (open)

**Found by.** An independent tester (a model).

**How it showed.** A mount still had a descriptor through which `sendfile` had read a page before the release. After another mount's
truncate or `chmod`, and a `stat` on the first, the file was restored.

**Cause.** A regression of f6d73593. `refresh_attributes` in `crates/fuse/src/kernel_inode/updates.rs` calls `fetch_last_page` even if no
page read waits and the size is unchanged, and that read starts the restore. By the source, every other refresh does so too: for a new link
count or owner, or after a lost lease.

**Fix.** Not fixed.

**Test.** The expected-failure test `stat_restores_released_file`.
