# A truncated sparse released file kept its charge

**Found by.** An independent tester (a model).

**How it showed.** A file that consisted only of a hole had 18 MiB in `st_blocks` and in its quota.

**Cause.** The record does not know where the copy has data, so it reported the smaller of the length and the bytes at the
release.

**Fix.** With the manifest update of the truncate, the leader counts the copy's data below the new length, and records that.

**Test.** `a_truncate_of_a_sparse_released_file_frees_the_bytes_that_it_removes`.

**Cost.** The charge falls a moment after the truncate, and only while the tier is reachable.
