# A lock wait got `EDEADLK` without a cycle

**Found by.** An independent tester (a model), in the source.

**Symptom.** Of seven processes whose `fcntl` locks could form no cycle, one got `EDEADLK` within 15 s.

**Cause.** Each step of the search read the current locks and waits, so it could join a lock that was already released with a wait that began afterwards.

**Fix.** The search reads one state, and follows only the waits that began before it and still last.

**Test.** `waits_that_never_form_a_cycle_at_one_time_are_no_deadlock` in `crates/metadata/tests/service/file_locks.rs`.

**Cost.** None.
