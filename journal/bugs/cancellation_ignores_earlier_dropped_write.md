# A write took effect after `run_until_cancelled` had returned

**Found by.** An independent tester (a model).

**Symptom.** A call retried a write under a timeout, and was cancelled between two attempts. The first attempt then overwrote another client's confirmed write.

**Cause.** `run_until_cancelled` waited only for the changes that were dropped at the cancellation, and for none if the call completed. `run_with_cleanup` had the same window.

**Fix.** A thread-local scope around each poll and the drop of a call collects the changes that it drops, also for the enclosing calls. Both functions wait for those.
Waiting for all changes that the client has dropped since the start would be simpler, but a cancelled read would then wait for another call's write.

**Test.** `run_until_cancelled_waits_for_a_write_that_its_call_has_dropped_earlier` in `crates/system-tests/tests/system/cancellation.rs`.

**Cost.** A library call that completes after dropping a change returns up to 4 s later. A mount's completed call does not wait. Futures that the call only borrows, and tasks that it spawns, are not covered.
