# `undelete` returns a journal that the tree's remover had removed before (open)

**Found by.** The developer (a model) of [the fix for SQLite's journals](undelete_rolls_back_sqlite_commit.md).

**Symptom.** While the directory was open, one process removed a journal, and then the whole tree. `undelete` returned the journal too, with
which SQLite rolls back the last commit.

**Cause.** A removal is what one process has removed. Only the opening of a directory shows where the removal of a tree began. A mount of 0.5.0, and a
cluster before the finalization, record no process.

**Open:** no fix attempted yet for this remainder. [undelete-removals.md](../undelete-removals.md) has the rejected options.

**Test.** The expected-failure test `undelete_returns_journal_of_same_process`.
