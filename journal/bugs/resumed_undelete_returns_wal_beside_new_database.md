# A second `undelete` returned a write-ahead log beside another database

**Found by.** An independent tester (a model).

**Symptom.** After `rm -r run` and `undelete run/input.dat`, a job created a new `run/index.db`. `undelete run` returned the old `-wal` and `-shm`, exited with 0, and the new
database had the old rows. After `undelete run/index.db` and new commits, `undelete run` undid those in the same way.

**Cause.** The exceptions for a resumed recovery and for walked files overrode the check of the database's name. They existed because a database and its journal could return apart.

**Fix.** [They return in one request](../undelete-removals.md#journals), also for `undelete DATABASE`, and a journal never returns alone.

**Tests.** `trash::undelete_returns_no_journal_beside_a_new_database`, `trash::undelete_of_a_database_returns_its_journal_or_names_it`.

**Cost.** `undelete FILE` lists the trash for three more names.
