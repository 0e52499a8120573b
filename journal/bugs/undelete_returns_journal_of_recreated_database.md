# `undelete` returned the journal of a new database

**Found by** an independent tester (a model).

**Symptom and cause.** A process removed a database and created another. The old one counted as the journal's, although its name was in use, so the journal emptied the new one.

**Fix.** A database whose name is in use does not count. Test: `a_journal_does_not_return_beside_a_new_database`.
