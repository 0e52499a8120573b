# A restore misses that copies were abandoned

**Found by.** An independent tester (a model).

**Symptom.** A metadata restore follows `--abandon-copies` in a cluster that knew no copy, as after `--lost-tier`, or a return to an abandoned location.
Released files whose copies are absent are listed as deleted, with exit status 0.

**Cause.** `abandoned-copies` is stored only if the cluster has copies, and only in the new location.

**Fix.** `--abandon-copies` always stores it. After one abandonment or restore without the tier, so does every
change of the location, because nothing shows that the new one has the copies of the previous one. That last part needs the finalized cluster version 5.

**Tests.** `a_file_is_damaged_if_its_lost_tier_was_replaced` and `a_file_is_damaged_if_its_tier_has_returned_to_an_abandoned_location`.

**Cost.** In a cluster that has abandoned copies once, a restore of a backup from before a later move of the tier lists the released files as `outdated`.
