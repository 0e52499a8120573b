# A restore from a mirror of the tier deleted live copies

**Found by.** An independent tester (a model).

**How it showed.** Files that were released after the mirror was made were `deleted`, and 30 s after the start their copies were
gone from the tier.

**Cause.** A source with the archive's ID was listed in place of the configured tier.

**Fix.** The restore lists the configured location, or the one that `--tier` names. No earlier copy is collected afterwards.

**Test.** `a_restore_from_a_mirror_of_the_tier_lists_the_tier_itself`.

**Cost.** A machine that has the tier at another path than the servers needs `--tier`.
