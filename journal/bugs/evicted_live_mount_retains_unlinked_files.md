# The closed session of an evicted mount was retained

**Found by.** An independent tester (a model).

**Symptom.** A live mount was evicted, and the leader changed within 36 s. Unlinked files then kept their space for a day.

**Cause.** The mount's close of that session was only in the leader's memory.

**Fix.** The close deletes the session's [list of open files](unlinked_open_file_lost_after_pause.md) from the replicated state.

**Test.** `the_close_of_an_evicted_session_survives_a_leader_change` in `crates/metadata/tests/service/sessions.rs`.

**Cost.** None.
