# `undelete` returned a log that a change of the journal mode had removed

**Found by.** An independent tester (a model), in [the rule for journals](../undelete-removals.md#journals).

**Symptom.** A process left WAL mode and committed while it listed the directory, and then removed the tree. The log returned, and undid those commits.

**Cause.** The rule assumed that a closed log only repeats its database.

**Fix.** That assumption is gone: a journal whose remover had the database open never returns by itself.

**Test.** `trash::undelete_returns_no_journal_whose_remover_had_the_database_open`.

**Cost.** The mount reads up to 4,096 links of `/proc/PID/fd` for each unlink of a journal, so for each commit of SQLite.
