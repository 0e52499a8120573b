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

**Cost.** Verification gets no read-ahead, and a hard disk does not sort it with other reads.

**Open.** The pages of the index and uncommitted entries are still read through the cache.
