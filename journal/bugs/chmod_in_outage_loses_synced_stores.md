# Synced stores are lost if a `chmod` waits in an outage

**Found by.** An independent tester (a model).

**How it showed.** A mount's link was cut for 5 s, while `fchmod` or `lseek(SEEK_END)` of a mapped file waited there. Another mount extended
the file, and a program then stored to the new bytes. 16 of 16 stores were lost, although `msync` and `fsync` succeeded. Stores to the next
page got `SIGBUS`, and `sendfile` found an old end of file. With an `O_APPEND` descriptor and no cached page, 15 of 16 were lost without
such a call.

**Cause.** A lost lease did not inflate the size while such a call held the inode lock, so the kernel kept the old size. A page read waited
only if the size could be too large, so it was answered before the size had risen. The growth then dropped the page with the store.

**Fix.** A lost lease inflates the size beside those calls, also `fallocate`, `copy_file_range` and a truncate. Where it still cannot, a page
read with data after the kernel's size waits for the raise, so no store is lost.

**What remains.** The old end of file stays visible [during a truncate of a file with dirty pages](K4_asynchronous_read_finds_old_end.md).

**Test.** `lost_lease::lost_lease_inflates_the_size_beside_calls_that_hold_the_inode_lock` and
`page_read_waits_for_the_raise_after_a_lost_lease`.

**Cost.** `sendfile` of the last page can get `EIO` after the outage if a punch or `copy_file_range` of that page has waited too.
