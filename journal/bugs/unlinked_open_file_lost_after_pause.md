# An open file was deleted after its client's pause

**Found by.** An independent tester (a model).

**Symptom.** After a pause of 42 s, reads of an open file that was unlinked or replaced gave `ESTALE`.

**Cause.** The expiry of a session dropped its layout locks together with its file locks, although nobody waits for an orphan.

**Fix.** An expired session's open files are not deleted until the client has reasserted its locks and closed the old session, an administrator evicts the `retained` session, or 24 hourly sweeps have passed. The sweeps' timer is in the replicated state, so short terms age a retention too.

Layout locks are only in the leader's memory, so a leader that is elected during the silence never learns them. Each open therefore commits its file to a table before its reply. A create does so in its own command. Four earlier versions avoided that commit, and further testers (models) broke them:

| Version | Failure |
|---|---|
| Commit the list after 5 s of silence; otherwise retain the orphans of the election | `open_file_lost_after_pause_and_leader_change` |
| Give those orphans to the first session that ends | `eviction_deletes_other_mounts_open_file` |
| Retain all orphans that exist at the expiry, for all such sessions | [Other clients' files kept their space](idle_dead_mount_retains_other_users_files.md), and a later unlink still deleted the open file. |
| Commit ranges of 1,024 file IDs after 64 opens in a second | [Files that the client never opened kept their space](busy_dead_mount_retains_other_users_files.md). |

**Test.** `an_open_file_survives_an_unlink_before_or_after_its_session_expires` in `crates/system-tests/tests/system/sessions.rs`. In `crates/metadata/tests/service/sessions.rs`: `a_session_that_is_silent_from_a_leader_change_retains_exactly_its_open_files`, `a_successor_session_retains_its_files_from_the_close_of_the_expired_one`, `a_burst_of_opens_retains_neither_closed_nor_unopened_files` and `a_retention_lasts_a_day_although_no_term_lasts_an_hour`. `an_unlinked_file_stays_until_its_last_holder_leaves` had required the deletion at the expiry, and now requires it at the close. The simulator and the harness evict retained sessions before they look for leaked space.

**Cost.** A file that a dead client had open keeps its space for a day after its unlink. An open waits for one metadata commit, unless its client has had the file open within the last second. With 18 ms between the replicas, `cat` of 400 small files took 10 to 14 s instead of 0.6 to 2 s. On one busy machine, debug builds read 1,000 small files in 4.4 to 5.6 s, against 2.8 to 4.2 s with the ranges, and created them in 10.8 to 13.5 s against 8.7 to 11.3 s (three alternating runs; the builds also differ in other fixes).

On release builds, one process read 353 small files per second, against 627 with 7b16ad1 (medians of three alternating runs). That
includes the cost of all other fixes.
