# A write long after a step back of the clock kept the file's times

**Found by.** An independent tester (a model).

**Symptom.** A write 5 s after a step of 15 s never changed `st_mtime` or `st_ctime`.

**Cause.** Only a `stat` or a seal [resets the times](write_keeps_future_modification_time.md), and only while they are in the future.

**Fix.** The primary gives a write a time at least 1 ns after its object's. It stores that time in the entry, so older logs keep their effect.
A client does the same among its own writes to an open file within one generation, which covers the file's other objects.

**Test.** `a_write_changes_the_times_without_a_stat_before_the_clock_catches_up`, `a_write_just_after_a_small_step_changes_the_time` and
`a_write_to_another_object_after_a_small_step_changes_the_time` in `crates/system-tests/tests/system/clock_steps.rs`. They failed without the fix.

**Cost.** Each write takes one more mutex in the client.

**Remainder.** A file has the latest time of its objects. So a write to another object stayed hidden if its client did not know that time, as
`another_clients_write_to_another_object_after_a_small_step_changes_the_time` showed. The [cluster clock](../cluster-clock.md) fixed that, and replaced the client's rule for each open file.
