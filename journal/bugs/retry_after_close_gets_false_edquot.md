# A retry after a close got EDQUOT

**Found by.** An independent tester (a model).

**Symptom.** A rename got `EDQUOT` beside an open, unlinked file, and again just after that file's close. 0.3.0 does the same.

**Cause.** Renames [do not wait for the report of a close](quota_wait_stalls_other_renames.md) for 3 s after such a wait has timed out.

**Open.** Without that pause, the waits stall all renames of the mount. The same pause for writes [was undone](msync_at_full_quota_stalls.md).

**Test.** The expected-failure test `retry_after_close_gets_false_edquot`.
