# A write kept a modification time in the future

**Found by.** An independent tester (a model).

**Symptom.** After `touch -d` or `tar` had set a future time, writes left `st_mtime` unchanged, so backups missed them.

**Cause.** The time was the maximum of the record's and the objects'.

**Fix.** Setting the time clears the objects' times, so any that an object has is of a later write. It replaces the record's in `stat`, in the seal and in a metadata restore. The seal uses a new command, because the old one must keep its effect in an older log.

Among writes the latest time still wins, so a client whose clock is ahead had the same effect. Each renewal now carries the leader's wall time, and a client corrects its writes' times by its proven error.

A step back of the leader's own clock had that effect too. The first write to a sealed file whose time is in the future now clears the objects' times. A file that is not sealed between the two writes still keeps its time, because the leader does not know its objects' times.

**Test.** `a_write_replaces_a_modification_time_in_the_future` and `a_write_replaces_the_time_of_a_sealed_file_after_the_clock_steps_back` in `crates/client/tests/system/files.rs`, and `a_clock_is_corrected_only_by_its_proven_error`.

**Cost.** None.
