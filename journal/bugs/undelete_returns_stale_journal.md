# `undelete` returned a superseded SQLite journal

**Found by** an independent tester (a model), in the new selection of removals.

**Symptom and cause.** One process committed once and removed one file. `undelete` of the directory returned its journal, which undid 20 later commits.

**Fix.** A journal counts as temporary unless its database left in the same removal. [One rule for all journals](../undelete-removals.md#journals) has since replaced this fix. Test: the random histories of `journals/tests.rs`.
