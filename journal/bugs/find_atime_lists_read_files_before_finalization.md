# Before the finalization of version 5, `find --atime` listed files that were just read

**Found by.** An independent tester (a model), on real processes.

**Symptom.** `find --atime +30` listed a file 5 s after its read.

**Cause.** A cluster of version 4 recorded no reads, but lacked the row that says so.

**Fix.** Older data now rises to version 5 before its leader serves a request, and that step writes the row. What version 6 adds has a start time of its own, and counts as
unknown before the finalization.

**Test.** `no_file_of_version_4_counts_as_unread_since_before_the_upgrade`.
