# `undelete` rolled back a commit that followed the database's removal

**Found by.** An independent tester (a model), in [the rule for journals](../undelete-removals.md#journals).

**Symptom.** A process unlinked its database inside a transaction, and committed. `undelete` returned the journal, and 1,000 rows became 0.

**Cause.** Any later removal by the same process counted as proof.

**Fix.** A journal whose remover had the database open never returns by itself.

**Test.** `trash::undelete_returns_no_journal_whose_remover_had_the_database_open`.

**Cost.** The mount reads up to 4,096 links of `/proc/PID/fd` for each unlink of a journal, so for each commit of SQLite.
