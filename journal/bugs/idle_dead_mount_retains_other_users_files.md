# A dead mount retained other clients' unlinked files

**Found by.** An independent tester (a model).

**Symptom.** A mount without open files was killed just before a restart of the leader. A file that another mount unlinked and closed kept its space and quota for a day.

**Cause.** The new leader did not know the dead session's open files, and retained every orphan for it.

**Fix.** The [replicated state lists each session's open files](unlinked_open_file_lost_after_pause.md), and only those are retained.

**Test.** `a_session_that_is_silent_from_a_leader_change_retains_exactly_its_open_files` in `crates/metadata/tests/service/sessions.rs`.

**Cost.** One metadata commit for each open.
