# `metadata restore --lost-tier` listed a released file as deleted

**Found by.** An independent tester (a model).

**How it showed.** A file that was released after the backup was listed as `deleted`, and got no path.

**Cause.** A file without replicas and copies counted as deleted, also if the tier had not been listed.

**Fix.** Without the tier, such a file is `damaged`, as after the loss of several failure domains.

**Test.** `a_file_that_was_released_after_the_backup_is_damaged_without_its_tier`, which got `deleted` without the fix.

**Cost.** With `--lost-tier`, files that were deleted after the backup are listed as `damaged` too.

**Second fix.** A file that had no objects at the backup, and was then written and released, was not listed. Nothing that survives distinguishes it from a
file that was never written, so all of those are now `damaged` too. The same test has such a file.
