# The scrub verified the page cache

**Found by** an independent tester (a model).

**Symptom.** Seven sectors became unreadable while their pages were cached. A whole pass of the scrub and `mirror verify` reported no damage. After a reboot and the loss
of the other disk, 7 of 8 files gave `EIO`.

**Cause.** Verification used the ordinary reads, which bypass the cache only for large uncached ranges.

**Fix.** The scrub, the check of repaired bytes, `mirror verify` and the verification of codewords read with `O_DIRECT`, which first writes dirty pages. Another server
learns that from `CopyPriority::Verification`, so the last two need the finalization. Evicting the range was rejected on paper: the kernel keeps a large folio that the range
covers only in part.

**Test.** `a_verification_finds_an_unreadable_sector_whose_page_is_cached`, `the_scrub_and_a_comparison_repair_corruption_that_the_page_cache_hides` and
`a_verification_reports_a_corrupt_fragment_that_the_page_cache_hides`.

**Cost.** A hard disk does not sort verification with other reads. The first version also had no read-ahead, and sought for each blob. Now a hard disk reads aligned
windows of 1 MiB, and keeps eight for 2 s. A blob that fails in a window is read again by itself, since it may be newer (`the_verification_of_a_hard_disk_reads_ahead_and_accepts_later_writes`).

| Seconds for `mirror verify` of 64 MiB, uncached, on two modelled hard disks; three runs each on a busy machine | 0.5.0 | No read-ahead | Windows |
|---|--:|--:|--:|
| Records of 47,008 bytes from 32 writers | 0.7 to 0.8 | 13.4 to 14.8 | 4.2 to 5.5 |
| Records of 1 MiB | 0.6 to 0.8 | 1.6 to 1.8 | 1.8 to 2.0 |

The cause of the remaining difference was not traced, and the scrub's own rate was not measured.

**Open.** The pages of the index and uncommitted entries are still read through the cache.
