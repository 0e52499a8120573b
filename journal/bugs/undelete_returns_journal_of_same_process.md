# `undelete` returns a journal that the tree's remover had removed before

**Found by.** The developer (a model) of [the fix for SQLite's journals](undelete_rolls_back_sqlite_commit.md).

**Symptom.** While the directory was open, one process removed a journal, and then the whole tree. `undelete` returned the journal too, with
which SQLite rolls back the last commit.

**Cause.** A removal is what one process has removed. Only the opening of a directory shows where the removal of a tree began. A mount of 0.5.0, and a
cluster before the finalization, record no process.

**Fix.** An open directory counts only once the remover has listed it. A journal [needs a proof](../undelete-removals.md#journals).

**Test.** `trash::undelete_omits_a_journal_that_was_removed_while_its_directory_was_open`, and the random histories of `journals/tests.rs`.

**Cost.** See [the decision](../undelete-removals.md#journals).
