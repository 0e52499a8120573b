# Released record locks slowed later lock requests

**Found by.** An independent tester (a model).

**Symptom.** 16 processes locked records at descending offsets. Their 5,200 cycles in 5 s fell to 1,650 within 45 s.

**Cause.** The search for an owner's next lock had no upper bound, so it passed the tombstones of all locks that the owner had released after that offset.

**Fix.** The search ends where the longest lock that the file has could still touch the range.

**Test.** `a_lock_request_does_not_scan_the_distant_locks_that_its_owner_has_released` in `crates/metadata/src/state/tests.rs`.

**Cost.** None.
