# Fills of unrecoverable files held all copy slots

**Found by.** An independent tester (a model).

**Symptom.** After the loss of two of seven servers, recoverable files stayed queued at 0 B/s.

**Cause.** A fill kept its slots until its end, also when all of its objects only retried a failure.

**Fix.** A fill gives its slots up once no object has been able to proceed for 3 s, and `migration list` shows its error. It keeps retrying,
because the servers may return.

**Test.** In `crates/system-tests/tests/system/shard_syncs/repair_priority.rs`:
`a_fill_that_fails_holds_no_slot_that_the_repair_of_another_file_needs`.

**Cost.** A fill that recovers runs without slots, as one does after a leader change.
