# With six domains, the headroom did not hold a rebuild

**Found by.** An independent tester (a model).

**How it showed.** At 95% full, 8 to 14 groups stayed degraded after the loss of a server, and `status` named no cause.

**Cause.** The rebuild in five domains is a repack to 3+1, which stores 6.7% more, and each file twice meanwhile. The headroom was
one domain's bytes. The refusal of the repack was discarded.

**Fix.** A pool's limit is what the remaining domains hold with the code of the rebuild, less 1/16 if that takes repacks. `status`
names a blocked repair.

**Test.** `a_nearly_full_pool_rebuilds_a_server_with_a_narrower_code_or_on_smaller_servers`,
`the_status_names_a_rebuild_that_lacks_space`.

**Cost.** Six equal domains offer 12% less.
