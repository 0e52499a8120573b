# Bytes that are punched during a fill stay charged (open)

**Found by.** An independent tester (a model).

**How it showed.** During a limited restripe, 24 MiB of a file of 30 MiB were punched. `st_blocks` stayed at 30 MiB, and a write that
fitted the quota got `EDQUOT`. A limited restore showed it too.

**Cause.** `estimate_stored_bytes` never returns less than the backing's bytes, which no punch lowers.

**Fix.** Not fixed. Subtracting the punched length would also subtract holes, so a user could hide a sparse file's
data from its quota. The exact count needs a map of the backing for each punch, as for [writes into holes](quota_omits_unfilled_bytes.md).
The attempt there that counts from the objects' maps would also omit punched bytes, but made a `stat` take seconds.

**Test.** The expected-failure test `punch_during_fill_stays_charged`.
