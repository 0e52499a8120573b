# Stores of zeros after an extending truncate were lost

**Found by** an independent tester (a model), in a review of the [fix for extending truncates](growing_truncate_zeroes_remote_write.md). No release had this bug.

**Symptom.** After `ftruncate`, a store past the old end and its write-back, a second store lost its zero bytes.

**Cause.** The mount had not learned that the truncate had returned, so it took those zeros for the kernel's.

**Fix.** Every read of that page requests the inode lock, which shows the return. After a write-back with stores past the old end, no zero is replaced in any case.

**Test.** `write_backs::store_of_zero_after_an_extending_truncate_replaces_an_earlier_store`.

**Cost.** One call of the mount on itself.
