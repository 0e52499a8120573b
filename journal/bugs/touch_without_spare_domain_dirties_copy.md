# `touch` without a spare domain made a copy dirty

**Found by.** An independent tester (a model).

**How it showed.** `release` was refused for an unchanged file.

**Cause.** A seal cannot finish on read-only write sets, so the file was unsealed for its readers, and every unseal counts as a
write.

**Fix.** A clean copy proves that the record has the size, so such a seal ends without the objects.

**Test.** `a_new_time_keeps_the_copy_clean_without_a_spare_domain`.

**Cost.** None.
