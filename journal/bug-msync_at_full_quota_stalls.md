# `msync` at a full quota waited 4 s for every 64 ranges

**Found by.** An independent tester (a model).

**Symptom.** While an open, unlinked file filled the quota, `msync` of 256 dirty pages took 16 s to fail, and of 1,024 pages 65 s.

**Cause.** Each write of the write-back waited anew for that file's close.

**Failed attempt.** Writes did not wait for 4 s after a timeout. That [refused a retry after a close](bug-retry_after_close_gets_false_edquot.md), so it
was undone. A fix must share the timeout only within one write-back.

**Test.** The expected-failure test `msync_at_full_quota_stalls`.
