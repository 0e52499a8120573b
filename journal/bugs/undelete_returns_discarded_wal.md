# `undelete` returns a WAL that was discarded before later commits

**Found by** an independent tester (a model), before the release.

**Symptom.** One process discarded a crashed database's WAL, copied a backup over the database, committed, and later removed it. `undelete` returned the old WAL too, which left 10 of 2,001 rows.

**Cause.** A journal that was removed before its database was paired with it whenever one process had removed both.

**Fix.** Both removals must also be part of that process's walk of the directory. Otherwise the journal is doubtful.

**Cost.** After `rm db-wal db`, `undelete db` fails and names the journal.

That left a process that does all of this while it lists the directory. So the listing now has the time of each file's last change of data, which must precede the journal's removal.
The modification time would not do, because `cp -p` sets it back. The walk is still required, since the clock can step.
Another tester renamed an older backup over the database, which changes no data. So the journal is also doubtful if another file with the database's name was removed after its creation.

**What remains.** A third tester renamed the database away first, and got the stale WAL. The inode's change time would show that rename, but the removal overwrites it, so the trash would
have to record the earlier one. The expected failure is `undelete_returns_no_walked_journal_whose_database_was_renamed_away`.

**Tests.** `undelete_of_a_database_returns_its_journal_or_names_it`, `undelete_returns_a_walked_journal_only_if_its_database_has_not_changed_since`, and the model in `trash/journals/tests.rs`.
