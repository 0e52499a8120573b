# A repeated restore undid a truncate

**Found by.** An independent tester (a model).

**Symptom.** A released file was extended before one restore, and truncated to its copy's size after it. A second restore extended it again.

**Cause.** An unreleased [fix](repeated_restore_ignores_repaired_update.md) took a newest label with the copy's size for proof of a missed update.

**Fix.** Only a smaller valid length counts as proof.

**Test.** `a_repeated_restore_keeps_a_truncate_back_to_the_size_of_the_copy`.
The test failed with its fix disabled.

**Second fix.** An extension in a repaired update stayed missed. Each change of a size raises the generation, so a label from the first generation of a branch
has only what its restore has read, and the earlier branch's label replaces it. If both branches have changes and their sizes differ, the file is `outdated`.
The first restore now lists the file too. The test is `a_repeated_restore_applies_a_missed_extension`, which was expected to fail until then.
