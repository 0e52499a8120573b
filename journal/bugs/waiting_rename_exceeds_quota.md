# A waiting rename ignored the writes during its wait

**Found by.** An independent tester (a model).

**Symptom.** A tree held 42 MiB under a limit of 32 MiB.

**Cause.** The [wait for closes](rename_after_unlink_gets_false_edquot.md) followed the only measurement of the tree's open files.

**Fix.** The leader measures them again after a wait.

**Test.** `a_rename_counts_the_writes_during_its_wait_for_a_close` in `crates/stripefs/tests/mount/quota.rs`.

**Cost.** One more measurement after a wait.
