# A request for a shared lock ignored signals in a storage outage

**Found by.** An independent tester (a model).

**Symptom.** With one dirty mapped page and paused storage servers, `flock(LOCK_SH)` still waited 20 s after its signal. The metadata service was up.

**Cause.** The request first waits for a write-back. A signal ended that wait only if the metadata service was silent or the file had deferred pages.

**Failed attempt.** Ending it 1 s after any signal let [a periodic signal starve the request](timer_starves_shared_lock.md) without any fault, which is worse.

**Fix.** A signal also ends the wait once a call has found one of that file's objects unreachable for a second. A slow write-back fails no attempt, so it is not restarted.

**Test.** `locks::signal_ends_the_wait_for_a_shared_lock_in_a_storage_outage`.
