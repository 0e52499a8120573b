# A write kept a modification time in the future

**Found by.** An independent tester (a model).

**Symptom.** After `touch -d` or `tar` had set a future time, writes left `st_mtime` unchanged, so backups missed them.

**Cause.** The time was the maximum of the record's and the objects'.

**Fix.** Setting the time clears the objects' times, so any that an object has is of a later write. It replaces the record's in `stat`, in the seal and in a metadata restore. The seal uses a new command, because the old one must keep its effect in an older log.

Among writes the latest time still wins, so a client whose clock is ahead had the same effect. Each renewal now carries the leader's wall time, and a client corrects its writes' times by its proven error.

A step back of the leader's own clock had that effect too. The first write to a sealed file whose time is in the future now clears the objects' times.

The leader does not know the objects' times of an unsealed file. So the `stat` or seal that finds one in the future makes the leader set both times to its clock, in a new generation. An object keeps only its latest time, so nothing tells whether a write was hidden, and the reset assumes one. A seal omits it if the last writer left before the step.

**Test.** `a_write_replaces_a_modification_time_in_the_future` and `a_write_replaces_the_time_of_a_sealed_file_after_the_clock_steps_back` in `crates/system-tests/tests/system/files.rs`, and `a_clock_is_corrected_only_by_its_proven_error`. `a_write_to_an_open_file_replaces_its_times` and `a_seal_replaces_the_times_that_have_hidden_a_write` cover the reset, and failed without it.

**Cost.** A file that is open for writing during a step can get new times without a write. A seal after a write reads the inode.

**Limit.** Concurrent changes take effect slightly out of the order of their times, so a time within the next whole second is not reset. A step of under 2 s therefore hides [some changes](write_after_clock_step_keeps_times.md) for that long. By the source, so does a larger one if the file is closed within a second and gets no `stat` before its seal. The reset follows a seal by up to 250 ms, and a change of the leader in between omits it.

**Later.** The [cluster clock](../cluster-clock.md) removed that limit, and the reset after a seal.
