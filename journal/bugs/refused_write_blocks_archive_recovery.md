# A refused write prevented a damaged file's recovery from its archive copy

**Found by.** An independent tester (a model).

**Symptom.** An archived file had lost all copies. After a write got `EIO`, its copy was `dirty`, and `release` failed. 0.3.0 does the same.

**Cause.** `plan_write` unseals a file with a lost object, which makes the copy dirty.

**Fix.** That of [the failed `touch`](failed_touch_blocks_intact_stripes.md), with the same cost.

**Test.** Seen failing without the fix: `a_failed_write_keeps_the_other_objects_and_the_archive_copy`, and the same for a truncate.
