# The advice of `undelete` damaged a new database

**Found by.** An independent tester (a model), in [the rule for journals](../undelete-removals.md#journals).

**Symptom.** After `undelete --as old.db`, the message's command put the old log beside the new database of the original name.

**Cause.** The message omitted `--as`, and a journal that was the argument was not checked.

**Fix.** The message has the new name, and a journal does not return beside a database that was created after its removal.

**Test.** `trash::undelete_puts_no_file_beside_a_later_journal_or_database`.

**Cost.** One lookup.
