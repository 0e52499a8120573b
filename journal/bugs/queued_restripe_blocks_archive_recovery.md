# A queued restripe blocked the release of a damaged file

**Found by.** An independent tester (a model).

**Symptom.** The restripe of a file with a lost object stayed queued, and so did the `release` behind it.

**Cause.** Only a partial copy aborted a restripe.

**Fix.** A lost object aborts a requested restripe too.

**Test.** `the_restripe_of_a_file_with_a_lost_object_aborts_and_blocks_no_release`.

**Cost.** If the disks return, the restripe must be requested again.
