# A repeated restore undid an extension to the copy's size

**Found by.** An independent tester (a model).

**Symptom.** After the repair of a manifest update, a file had 1,000 bytes instead of 3,000.

**Cause.** An unreleased [fix](repaired_truncate_keeps_backup_size.md) took each label with the copy's size for an unchanged one.

**Fix.** Its valid length must also be that of the copy or the backup.

**Test.** `a_missed_truncate_keeps_a_later_extension_to_the_size_of_the_copy`.
The test failed with its fix disabled.

**Cost.** None.
