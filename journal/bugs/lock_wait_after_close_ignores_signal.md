# A lock wait ignored signals behind a `close` or a write-back

**Found by.** An independent tester (a model).

**Symptom.** On a mount that was cut off for 20 s, `flock` with an alarm of 1 s took 20 s after the `close` of a locked descriptor. So did a shared lock beside a dirty mapping. 0.3.0 has the bug too.

**Cause.** Only the wait at the metadata service observed the signal, not the waits that precede it.

**Fix.** After a signal, those check each second for [an outage](timer_starves_shared_lock.md), and then end with `EINTR`.

**Test.** `locks::signal_ends_a_lock_wait_behind_a_release_in_a_metadata_outage`, which failed without the fix.

**Cost.** None measured.
