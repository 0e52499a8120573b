# A periodic signal kept a process from getting a free shared lock

**Found by.** An independent tester (a model).

**Symptom.** Beside a mapping whose write-back took 3.5 s, `flock(LOCK_SH)` with an interval timer had not returned after 40 s.

**Cause.** After [another fix](lock_wait_after_close_ignores_signal.md), each signal ended that write-back's wait, and the restarted call began a new one.

**Fix.** A signal ends it only in an outage: if the metadata service is silent, or the file has deferred pages.

**Test.** `locks::signal_does_not_restart_the_write_back_before_a_shared_lock`, which failed without the fix.

**Cost.** Without an outage, the handler runs only after the write-back.
