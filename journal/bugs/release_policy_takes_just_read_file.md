# A `release` rule took a file that had just been read

**Found by.** An independent tester (a model), on real processes.

**Symptom.** `release --age 40s` released a file 14 s after its read.

**Cause.** Only a purge lowered the resolution of access times and added their lag.

**Fix.** Every rule that counts reads does both. A release without an age lowers the resolution to an hour, which bounds the error of its order.

**Test.** `a_read_or_a_restore_keeps_a_file_from_a_release_and_a_purge`.

**Cost.** These rules act up to half of their age, and at most 25 hours, later.
