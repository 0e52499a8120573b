# Two commands stop at an error that concerns one argument

**Found by.** An independent tester (a model).

**Symptom.** `getstripe -r` failed for files that were deleted during its walk. `migration cancel A UNKNOWN B` did not cancel B.

**Cause.** The walk did not use the tolerance of the other tree commands, and that tolerance did not cover paths under a mount. The loop
returned at its first error.

**Fix.** Tree commands skip `ENOENT` and `ESTALE` below their arguments. `migration cancel` reports unknown IDs at its end.

**Test.** `getstripe_skips_files_that_are_deleted_during_its_walk` and `an_unknown_id_does_not_keep_other_migrations_from_being_cancelled`,
which failed without the fixes.

**Cost.** None.
