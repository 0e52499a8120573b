# A release after a change of the tier's symbolic link lost the file

**Found by** an independent tester (a model).

**Symptom.** The tier's path was pointed to a copy on another volume. Uploads still went to the old volume, so a released file gave `EIO` after a restart.

**Cause.** `LocalFileSystem::new_with_prefix` resolves the path once, while the check of the tier's presence resolved it at each call.

**Fix.** Each request opens the store anew, and so uses the directory that a restarted server would use.

**Test.** `a_directory_tier_follows_a_change_of_its_symbolic_link`.

**Cost.** One `realpath` on a blocking thread for each request.
