# `undelete` returned the journal of a commit just before `rm -r`

**Found by** an independent tester (a model), in the new selection of removals.

**Symptom and cause.** Without a known process, both belonged to one removal.

**Fix.** A journal that left before its database is ambiguous, unless the directory was open. Omitting it silently was rejected, because a database needs its hot journal. [One rule for all journals](../undelete-removals.md#journals) has since replaced this fix. Test: the random histories of `journals/tests.rs`.
