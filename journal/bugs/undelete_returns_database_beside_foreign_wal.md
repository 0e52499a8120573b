# `undelete` returned a database beside its successor's log

**Found by.** An independent tester (a model), in [the rule for journals](../undelete-removals.md#journals).

**Symptom.** `undelete --id` exited with 0, and the first open replaced 10,000 rows with the pages of a killed successor's log.

**Cause.** The rule saw only the journals in the trash.

**Fix.** A file does not return to a name whose journal was created after its removal.

**Test.** `trash::undelete_puts_no_file_beside_a_later_journal_or_database`.

**Cost.** Three lookups for each file that returns to an existing directory. Before the finalization, a database beside any journal needs `--as`.
