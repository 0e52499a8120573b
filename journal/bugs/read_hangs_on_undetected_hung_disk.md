# A disk that hung in a read of its index was not noticed

**Found by.** An independent tester (a model).

**How it showed.** A read hung for as long as the disk did, beside a healthy copy and with `health: ok`.

**Cause.** Only the log's writes and flushes counted toward a target's health.

**Fix.** One wrapper around the target's directory measures every open, read and write. A call that runs for 2.5 s makes the target stalled.
The probe every 5 s finds an idle disk that hangs.

**Tests.** `a_stuck_read_is_reported`.

**Cost.** Two uncontended locks and a reading of the clock for each system call; not measured.
