# Waiting page faults starved a large write

**Found by** an independent tester (a model). It was a regression of [the wait for running overwrites](../running-overwrites.md).

**Symptom.** One mount wrote 16 slots over a slow link, and a second polled them through a writable mapping. A third mount's write of 1 MiB waited until that load ended, for 14.7 s.

**Cause.** A write waited until no fill had reserved any part of its range.

**Fix.** It waits only for the reservations from before its arrival, and for at most 1 s. So does a mount's own write.

**Test.** `fills_that_wait_for_slow_writers_do_not_starve_another_write`.
