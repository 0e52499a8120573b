# `O_NOATIME` was ignored

**Found by.** An independent tester (a model), on real processes.

**Symptom.** A backup that read with `O_NOATIME` kept every file from the purge.

**Cause.** The mount did not pass the flag on, and the sweep of open files counted every lock.

**Fix.** The open carries the flag. The sweep omits a session's lock until another open uses it. The sweep now also counts the files that an expired session retains.

**Test.** `an_open_without_access_time_is_no_use_unless_another_open_shares_its_lock`, `an_open_with_no_access_time_leaves_it_and_a_restore_sets_it`.

**Cost.** A file that is open during a leader change counts as read, whatever its flag.
