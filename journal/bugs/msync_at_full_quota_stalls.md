# `msync` at a full quota waited 4 s for every 64 ranges

**Found by.** An independent tester (a model).

**Symptom.** While an open, unlinked file filled the quota, `msync` of 256 dirty pages took 16 s to fail, and of 1,024 pages 65 s.

**Cause.** Each write of the write-back waited anew for that file's close.

**Failed attempt.** Writes did not wait for 4 s after a timeout. That [refused a retry after a close](retry_after_close_gets_false_edquot.md), so it
was undone.

**Fix.** If a write-back was already queued when another one of its file got `EDQUOT`, that time counts towards its own timeout. A later one waits in full.
The two charges of one write-back, first merged and then by run, also share a timeout.

**Test.** `quotas::a_write_back_waits_once_for_a_close` and `only_write_backs_that_precede_a_refusal_share_its_wait`.

**Cost.** None. By the source, the kernel sends at most 8,192 requests at once, so each further 8,192 ranges wait again.
