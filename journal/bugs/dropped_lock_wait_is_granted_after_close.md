# A dropped lock request overtook the next request of its owner

**Found by.** An independent tester (a model).

**Symptom.** A `wait_for_lock` under a timeout was granted after the unlock and the close, and nothing released the lock. Likewise, a dropped unlock released its owner's next lock.

**Cause.** Only the watermark fenced a dropped request, and any older request in flight holds that down.

**Fix.** The drop starts an empty change with the same request ID, as a mount's next worker does. Later lock requests on the file wait for its reply, or for the expiry of the dropped one.
Waiting for the expiry alone would stall each round of a retry loop for 4 s.

**Test.** `a_dropped_lock_wait_is_not_granted_after_the_close` and `a_dropped_unlock_does_not_release_the_next_lock_of_its_owner` in `crates/system-tests/tests/system/cancellation.rs`.

**Cost.** One metadata change for each dropped lock request.
