# A repeated restore undid a truncate

**Found by.** An independent tester (a model).

**Symptom.** A released file was extended before one restore, and truncated to its copy's size after it. A second restore extended it again.

**Cause.** An unreleased [fix](repeated_restore_ignores_repaired_update.md) took a newest label with the copy's size for proof of a missed update.

**Fix.** Only a smaller valid length counts as proof.

**Test.** `a_repeated_restore_keeps_a_truncate_back_to_the_size_of_the_copy`.
The test failed with its fix disabled.

**Cost.** An extension in a repaired update stays missed, as the README lists.
