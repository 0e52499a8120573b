# Overwrites stalled in a pool of two server sizes

**Found by.** An independent tester (a model).

**How it showed.** With six small and two large servers at 90% full, overwrites of 8 MiB took 11 s, and some failed.

**Cause.** The headroom was a sum, and lay on the large servers, but each codeword needs small ones. Once those were full, each
free restarted the writer's wait of 1.5 s.

**Fix.** The limit counts only the bytes that codewords can fill without the largest domain. A writer waits once per shortage if
other shards have ample space for a narrower codeword. Where all shards are nearly full it still waits for each free, since a
narrower code would fill them further.

**Test.** `overwrites_do_not_wait_again_and_again_for_small_targets_that_stay_full`,
`the_limit_fits_in_the_remaining_domains_with_the_code_of_the_rebuild`.

**Cost.** Six servers of 100 TB and two of 300 TB offer 600 TB instead of 720 TB.
