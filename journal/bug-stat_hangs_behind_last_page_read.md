# `ls -l` waits behind a page read that waits for the tier (open)

**Found by.** An independent tester (a model).

**How it showed.** `sendfile` of a small released file waited in an outage of the tier, and another mount called `chmod`. `ls -l` on the
reader's mount then waited for the whole outage of 20 s.

**Cause.** The lookup waits for the refresh of the inode. By the source, `fetch_last_page` in `crates/fuse/src/kernel_inode/last_page.rs`
waits without a timeout while that page is locked, even if the size is unchanged. Before that function existed, the invalidation waited for
the same page.

**Fix.** Not fixed. A fix must remove both waits.

**Test.** The expected-failure test `stat_hangs_behind_last_page_read`.
