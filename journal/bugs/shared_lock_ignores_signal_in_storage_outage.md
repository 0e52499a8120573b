# A request for a shared lock ignores signals in a storage outage (open)

**Found by.** An independent tester (a model).

**Symptom.** With one dirty mapped page and paused storage servers, `flock(LOCK_SH)` still waited 20 s after its signal. The metadata service was up.

**Cause.** The request first waits for a write-back. A signal ends that wait only if the metadata service is silent or the file has deferred pages.

**Failed attempt.** Ending it 1 s after any signal let [a periodic signal starve the request](timer_starves_shared_lock.md) without any fault, which is worse.

**Test.** The expected-failure test `shared_lock_ignores_signal_in_storage_outage`.
