# An unlock waited for other processes' writes

**Found by.** An independent tester (a model).

**How it showed.** A reader kept its lock for a whole outage. No release had this bug.

**Cause.** The [wait for asynchronous writes](killed_ring_write_lands_after_exit.md) covered every write to the file.

**Fix.** It covers only the unlocking process's writes whose thread is in no plain call.

**Test.** `asynchronous_calls::unlock_waits_for_no_plain_write`.

**Cost.** None.
