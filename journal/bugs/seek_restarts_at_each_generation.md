# A long seek never ended beside truncates

**Found by.** An independent tester (a model), in the source.

**Symptom.** `SEEK_HOLE` did not return while another client truncated the file more often than one search took.

**Cause.** Each new generation restarted the search at its first offset. So did the count of holes for a quota.

**Fix.** Both continue at the first offset that they have not examined.

**Test.** `a_seek_keeps_its_progress_in_a_new_generation` in `crates/system-tests/tests/system/frequent_truncates.rs`.

**Cost.** None.
