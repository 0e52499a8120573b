# `ls -l` waits behind a page read that waits for the tier

**Found by.** An independent tester (a model).

**How it showed.** `sendfile` of a small released file waited in an outage of the tier, and another mount called `chmod`. `ls -l` on the
reader's mount then waited for the whole outage of 20 s.

**Cause.** The lookup waits for the refresh of the inode. By the source, `fetch_last_page` in `crates/fuse/src/kernel_inode/last_page.rs`
waits without a timeout while that page is locked, even if the size is unchanged. Before that function existed, the invalidation waited for
the same page.

**Fix.** A refresh with the size that the kernel already has makes it touch no page, so it omits both the fetch and the invalidation.

**Second fix.** A refresh that changes the size still waits for that read. But the lease has ended by then, so the kernel has no pages and an inflated size,
which contradicts no reply. `stat` then returns without the refresh.

**Test.** `page_reads::stat_returns_while_a_page_read_waits_for_the_tier`, `page_reads::stat_after_a_truncate_returns_while_a_page_read_waits_for_the_tier`.
