# A write long after a step back of the clock kept the file's times

**Found by.** An independent tester (a model).

**Symptom.** A write 5 s after a step of 15 s never changed `st_mtime` or `st_ctime`.

**Cause.** Only a `stat` or a seal [resets the times](bug-write_keeps_future_modification_time.md), and only while they are in the future.

**Open.** No fix was built. An object could add 1 ns to its time for each write that is not later. The expected-failure test
`a_write_just_after_a_small_step_changes_the_time` shows only a small step.
