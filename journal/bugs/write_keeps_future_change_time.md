# `write_keeps_future_change_time`

**Found by.** An independent tester (a model).

**How it showed.** A file was written while the metadata replicas' clock was an hour ahead. After the clock's correction, neither `chmod` nor a write changed its `st_ctime`. Version 0.3.0 has it too.

**Cause.** `st_ctime` is the maximum of the times of the inode, the file record and the objects.

**Fix.** A command that changes an inode also replaces its record's change time, if that is in the future. A later seal raises it only for a new write. After a write, the `stat` or seal that finds a change time in the future makes the leader reset it, as for the [modification time](write_keeps_future_modification_time.md), whose limit applies.

**Rejected.** Resetting the time of any file at its `stat`. A leader whose clock is wrongly in the past would then overwrite the times of all files that are listed.

**Test.** `a_chmod_replaces_the_change_time` and the others in `crates/system-tests/tests/system/clock_steps.rs`. They failed without the fix. The tester's script passed on a test build.

**Cost.** Such a command reads the file's record once more. There is a new request and a new command.
