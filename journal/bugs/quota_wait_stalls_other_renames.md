# Renames that waited for a close stalled their mount's other renames

**Found by.** An independent tester (a model).

**Symptom.** Beside several refused renames, an unrelated one took 9 to 18 s.

**Cause.** Each [waited 3 s for a close](rename_after_unlink_gets_false_edquot.md) under the kernel's rename lock.

**Fix.** After a timeout, the calls under that quota do not wait for the next 3 s, so the queued ones share one wait.

**Test.** `refused_renames_share_one_wait_for_a_close` in `crates/stripefs/tests/mount/quota.rs`.

**Cost.** In those 3 s, a file that was just closed can still cause `EDQUOT`. The waits under different quotas still add up.
