# `undelete` paired a database with the journal of its successor

**Found by.** An independent tester (a model).

**Symptom.** One process removed `index.db`, created another, and renamed that. `undelete` returned the first with the second one's journal, which emptied it.

**Cause.** A journal counted as the database's if the same process had removed it later.

**Fix.** The trash records the highest file ID at each removal, which [shows that the journal was created afterwards](../undelete-removals.md#journals).

**Test.** `trash::undelete_omits_the_journal_of_a_successor`.

**Cost.** One more row for each file of the trash.
