# A write kept a modification time in the future

**Found by.** An independent tester (a model).

**Symptom.** After `touch -d` or `tar` had set a future time, writes left `st_mtime` unchanged, so backups missed them.

**Cause.** The time was the maximum of the record's and the objects'.

**Fix.** Open. Setting the time clears the objects' times, so any that an object has should replace the record's, in `stat` and in the seal.

Among writes the latest time still wins, so a client whose clock is ahead had the same effect. Each renewal now carries the leader's wall time, and a client corrects its writes' times by its proven error. A step back of the leader's own clock still keeps a file's time until the clock has passed it.

**Test.** `a_clock_is_corrected_only_by_its_proven_error`.

**Cost.** None.
