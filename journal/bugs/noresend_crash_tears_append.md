# A worker's crash tore an append

**Found by.** An independent tester (a model).

**How it showed.** Without resending, an aborted append was visible in part, and its rest appeared with the next append.

**Cause.** The next worker cancelled the copy of the overflow. It also did not wait for a truncate that was committed, but not yet in effect.

**Fix.** Before the calls fail, the worker completes the last append of each such file, and makes the objects and the other mounts apply each truncate.

**Test.** `aborted_calls::append_that_a_crash_has_aborted_is_whole_or_absent`.

**Cost.** If an append or a truncate was in flight in an outage, all aborted calls wait for the end of that outage.
