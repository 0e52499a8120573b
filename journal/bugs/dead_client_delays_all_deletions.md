# After a leader change, one dead client delayed all deletions

**Found by.** An independent tester (a model).

**How it showed.** An idle mount died, and the leader restarted. Another mount removed a file of 60% of the pool, and got `ENOSPC` when it wrote it again.

**Cause.** A new leader deleted no orphan until every session had reasserted its locks or expired, which takes up to 36 s.

**Fix.** The files in an inherited session's committed list are retained until it reasserts. Other orphans wait only for the sessions that have been silent for under 5 s.
The retention of an expired session already relies on that list.

**Not changed.** The sources of migrations still wait for all sessions. A new session's first renewal can assert a lock before the list has its file, and only
the earlier session's retention covers that, which keeps no old replicas.

**Test.** `a_silent_session_keeps_only_its_own_files_under_a_new_leader`.
