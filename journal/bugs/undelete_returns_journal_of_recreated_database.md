# `undelete` returned the journal of a new database

**Found by** an independent tester (a model).

**Symptom and cause.** A process removed a database and created another. The old one counted as the journal's, although its name was in use, so the journal emptied the new one.

**Fix.** A database whose name is in use does not count. [One rule for all journals](../undelete-removals.md#journals) has since replaced this fix. Test: the random histories of `journals/tests.rs`.
