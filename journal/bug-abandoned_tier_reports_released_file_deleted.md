# A restore listed released files with abandoned copies as deleted

**Found by.** An independent tester (a model).

**Symptom.** After `--abandon-copies`, a backup and a restore, such a file was `deleted` instead of `damaged`. 0.3.0 does the same.

**Cause.** `is_copy_deleted` takes a missing copy in a tier that can be listed for a deletion.

**Open.** No fix was built.

**Test.** The expected-failure test `abandoned_tier_reports_released_file_deleted`.
