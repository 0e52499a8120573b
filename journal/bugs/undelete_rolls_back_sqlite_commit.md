# `undelete` rolls back a commit of SQLite

**Found by.** An independent tester (a model).

**Symptom.** `undelete` of a tree also returned the journal that SQLite had removed at its last commit. The next open rolled that commit back.

**Cause.** It took the last file of each missing name.

**Fix.** It returns [one removal](../undelete-removals.md).

**Test.** `undelete_of_a_removed_directory_omits_what_was_removed_before`, and the unit tests of `removals.rs`.

**Cost.** A mount reads two files of `/proc` for each removal, and apply writes one more row. Scripts that relied on the old selection need `--all`.
