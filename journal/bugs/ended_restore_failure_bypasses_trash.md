# A restore that had failed makes a file bypass the trash

**Found by.** An independent tester (a model).

**Symptom.** A released file was unreadable for seconds, was read in full, and was removed. It bypassed the trash, and its only copy was deleted.

**Cause.** The rows of a failed restore counted as final.

**Fix.** That of [absent disks](absent_disks_delete_trash.md).

**Test.** `a_failed_restore_evicts_nothing`.

**Cost.** The restore of such a file keeps failing for the retention, and `wait --quiescent` waits for it.
