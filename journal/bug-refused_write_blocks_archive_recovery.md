# A refused write prevented a damaged file's recovery from its archive copy

**Found by.** An independent tester (a model).

**Symptom.** An archived file had lost all copies. After a write got `EIO`, its copy was `dirty`, and `release` failed. 0.3.0 does the same.

**Cause.** `plan_write` unseals a file with a lost object, which makes the copy dirty.

**Open.** No fix was built. The leader could refuse such a change before its commit.

**Test.** The expected-failure test `refused_write_blocks_archive_recovery`.
