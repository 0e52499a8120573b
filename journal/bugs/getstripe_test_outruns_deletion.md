# The test of `getstripe -r` beside deletions failed now and then

**Found by** the test suite, in one of two runs: the command listed all 600 files.

**Cause.** By the source, the test was wrong. For a `stripefs:` path the command queries each listed file by its ID, which stays valid until the
leader deletes the unlinked file in the background. The test let the command continue right after the `unlink` calls.

**Fix.** The test waits until `status` counts 600 fewer files. Its assertions are unchanged.

**Test.** `getstripe_skips_files_that_are_deleted_during_its_walk`.

**Cost.** None.
