# A restore made a healthy server report a failed disk

**Found by.** An independent tester (a model).

**How it showed.** `status` showed `TARGET_FAILED` for a target that did not exist, and a drain of that server did not end.

**Cause.** The placeholder target of absent objects belonged to server 0 if no server was absent.

**Fix.** It belongs to a removed placeholder server named `(lost)`.

**Test.** `a_partly_deleted_file_makes_no_disk_look_failed`.

**Cost.** None.
