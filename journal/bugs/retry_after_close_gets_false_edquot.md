# A retry after a close got EDQUOT

**Found by.** An independent tester (a model).

**Symptom.** A rename got `EDQUOT` beside an open, unlinked file, and again just after that file's close. 0.3.0 does the same.

**Cause.** Renames [do not wait for the report of a close](quota_wait_stalls_other_renames.md) for 3 s after such a wait has timed out.

**Fix.** The leader [asks the file's holders for their closes](../pending-frees.md), which takes a round trip. So the pause is gone, and the waits still do not add up.

**Test.** `a_refused_call_succeeds_just_after_the_close_on_any_client`.
