# Bytes that are punched during a fill stay charged

**Found by.** An independent tester (a model).

**How it showed.** During a limited restripe, 24 MiB of a file of 30 MiB were punched. `st_blocks` stayed at 30 MiB, and a write that
fitted the quota got `EDQUOT`. A limited restore showed it too.

**Cause.** `estimate_stored_bytes` never returns less than the backing's bytes, which no punch lowers.

**Fix.** The objects store the source's map as [unfilled extents](../unfilled-extents.md), which a punch removes like any others. Subtracting the punched length
would also have subtracted holes, so a user could have hidden a sparse file's data from its quota.

**Test.** `hole_writes_punches_and_truncates_count_exactly_during_a_fill`.
