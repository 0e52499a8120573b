# A metadata restore accepted the tier's former location

**Found by** an independent tester (a model).

**Symptom.** After a move of the tier, `metadata restore --tier OLD` exited with 0. A file that was released after the move counted as deleted, and a rewritten one had its old content.

**Cause.** A location whose checksum differed from the disks' was taken for another path of the new tier, even if it was the backup's.

**Fix.** The restore refuses that location without `--lost-tier`. Accepting it and doubting the released files was tried first. The disks then recorded the old location, so a repeated
restore with the new one left files that gave `EIO`.

A second tester passed the refusal with a slash at the path's end, so directories are compared by their resolved paths. The refusal also kept a repeated restore from correcting a mirror
that the first had recorded, so such a move has a step of its own in the revision, and lifts the refusal. Lifting it for every repetition let a third tester pass the former location again.

**What remains.** A location between two moves counts as another path of the tier, like [a stale mirror](restore_trusts_stale_mirror.md).
Telling them apart needs the tier's revision in the tier itself.

**Cost.** If the new location is lost, the files that the old one still has are listed as `damaged`.

**Tests.** `the_former_location_of_the_tier_is_refused`, `a_repeated_restore_returns_from_a_mirror_to_the_tier`.
