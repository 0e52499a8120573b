# `undelete` omitted a journal that another `rm` had taken

**Found by.** An independent tester (a model), in [the rule for journals](../undelete-removals.md#journals).

**Symptom.** After `find -exec rm {} ;`, `undelete` exited with 0 without the log or the hot journal, so commits were missing.

**Cause.** Each earlier unlink by another process counted as a commit.

**Fix.** It counts as one only if that process may have had the database open. Otherwise the journal is named, and the command fails.

**Test.** `trash::undelete_of_a_database_returns_its_journal_or_names_it`.

**Cost.** The mount reads up to 4,096 links of `/proc/PID/fd` for each unlink of a journal, so for each commit of SQLite.
