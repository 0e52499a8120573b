# A repeated restore applied half of a repaired truncate

**Found by.** An independent tester (a model).

**Symptom.** A released file of 1,000 bytes got the backup's size of 2,000, with zeros at its end.

**Cause.** The missed size replaced only the copy's size, but the first restore had used the backup's.

**Fix.** It replaces either.

**Test.** `a_repeated_restore_applies_a_missed_truncate_to_the_size_of_the_backup`.
The test failed with its fix disabled.

**Cost.** None.
