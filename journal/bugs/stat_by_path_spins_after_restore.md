# `stat_path` never returned beside a handle from before a metadata restore

**Found by.** An independent tester (a model).

**Symptom.** `stat_path` looped at half a CPU, or failed with a permission error, while the program had the file open from before a metadata restore.

**Cause.** The query reused the open file, whose permit and capability the servers refuse for good. The callers take `StaleHandle` for a race with a removal, and repeat the lookup.

**Fix.** If the open file's query is refused, `complete_attributes` repeats it without a permit, as for a file that is not open. That also ends the loop in `look_up_name`.

**Test.** `a_stat_by_path_succeeds_beside_a_handle_with_an_invalid_permit` in `crates/system-tests/tests/system/paths.rs`. It replaces the permits in transit, and covers only `StaleHandle`.

**Cost.** Each such query first fails once.
