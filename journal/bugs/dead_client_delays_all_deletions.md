# After a leader change, one dead client delayed all deletions

**Found by.** An independent tester (a model).

**How it showed.** An idle mount died, and the leader restarted. Another mount removed a file of 60% of the pool, and got `ENOSPC` when it wrote it again.

**Cause.** A new leader deleted no orphan until every session had reasserted its locks or expired, which takes up to 36 s.

**Fix.** The files in an inherited session's committed list are retained until it reasserts. Other orphans wait only for the sessions that have been silent for under 5 s.
The retention of an expired session already relies on that list.

**Migrations.** Their old replicas waited for all sessions too. They now follow the same rule: until every session has reasserted or expired, only a retained
file keeps them. That includes the retentions of expired sessions, because a new session's first renewal can assert a lock before the list has its file.

**Tests.** `a_silent_session_keeps_only_its_own_files_under_a_new_leader`, `a_silent_client_keeps_only_the_old_replicas_of_its_own_files_under_a_new_leader`.
