# `undelete` omitted a WAL without a message

**Found by** an independent tester (a model).

**Symptom.** After `rm -rf run/db-* run` of a crashed database, `undelete run/db` exited with 0, and the database had none of its 300 rows.

**Cause.** A journal that its process had removed before it walked the tree counted as removed by a commit, even if that process did not have the database open.

**Fix.** Only a remover that may have had the database open can have committed. Otherwise the journal is named, and the command fails.

**Cost.** It also fails for a journal that was discarded on purpose.

**Test.** `undelete_names_a_journal_that_was_removed_before_its_tree`. `undelete_omits_a_journal_that_was_removed_while_its_directory_was_open` now keeps the database open for its commit, as SQLite does.
