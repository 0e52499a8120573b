# An open file was deleted after its client's pause

**Found by.** An independent tester (a model).

**Symptom.** After a pause of 42 s, reads of an open file that was unlinked or replaced gave `ESTALE`.

**Cause.** The expiry of a session dropped its layout locks together with its file locks, although nobody waits for an orphan.

**Fix.** After 5 s of silence, and again at the expiry, the leader commits the list of the session's open files. They are not deleted until the client has reasserted its locks and closed the old session, an administrator evicts the `retained` session, or 24 hourly sweeps have passed.

Layout locks are only in the leader's memory, so a leader that is elected within 5 s of the start of the silence never learns them. It retains every orphan that exists at the expiry, in one list that all such sessions hold. The first version kept only the inherited orphans, for the first session that ended; a second tester (a model) lost files through both, in `open_file_lost_after_pause_and_leader_change` and `eviction_deletes_other_mounts_open_file`. A file that is unlinked after both faults and the expiry is still deleted. Retaining every later orphan would stop all deletions for a day after each power loss that also kills a mount.

**Test.** `an_open_file_survives_an_unlink_before_or_after_its_session_expires` in `crates/client/tests/system/sessions.rs`; `the_open_files_of_an_expired_session_survive_leader_changes_until_its_eviction` and `orphans_are_retained_until_the_last_session_with_unknown_locks_is_released` in `crates/metadata/tests/service/sessions.rs`. `an_unlinked_file_stays_until_its_last_holder_leaves` had required the deletion at the expiry, and now requires it at the close. The simulator and the harness evict retained sessions before they look for leaked space.

**Cost.** A file that a dead client had open keeps its space for a day after its unlink. After a restart of the leader together with a client, so does every file that is unlinked in the next 36 s. Two tables and three commands are new.
