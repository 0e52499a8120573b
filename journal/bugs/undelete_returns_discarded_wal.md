# `undelete` returns a WAL that was discarded before later commits

**Found by** an independent tester (a model), before the release.

**Symptom.** One process discarded a crashed database's WAL, copied a backup over the database, committed, and later removed it. `undelete` returned the old WAL too, which left 10 of 2,001 rows.

**Cause.** A journal that was removed before its database was paired with it whenever one process had removed both.

**Fix.** Both removals must also be part of that process's walk of the directory. Otherwise the journal is doubtful.

**Cost.** After `rm db-wal db`, `undelete db` fails and names the journal.

**What remains,** by the source: a process that does all of this while it lists the directory. The database's modification time would decide that, but the trash's listing lacks it.

**Test.** `undelete_of_a_database_returns_its_journal_or_names_it`.
