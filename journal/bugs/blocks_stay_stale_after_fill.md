# `blocks_stay_stale_after_fill`

**Found by.** An independent tester (a model).

**How it showed.** A mount that called `stat` during a restore from the tier still showed 8 of 16 MiB in `st_blocks` 30 s after its end.

**Cause.** The mount cached the estimate under its read lease, which the end of the fill did not recall.

**Fix.** The reconciler recalls the file's read leases when its fill has ended.

**Test.** `the_end_of_a_fill_invalidates_the_cached_stored_bytes`

**Cost.** One recall for each restripe and each restore from the tier.
