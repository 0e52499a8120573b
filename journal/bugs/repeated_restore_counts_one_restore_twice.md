# One in sixteen repeated restores listed intact released files as `outdated`

**Found by** a test that failed now and then, also with the binary of 0.5.0.

**Cause.** A restore counts its predecessors by the gap in the epochs, in units of 2^36. Each skipped a random count of up to twice that, and each leader skips up to 2^32 more.
One restore could so count as two, and a branch then looked as if a later restore had rejected it.

**Fix.** The random part is at most 2^32, which leaves room for about 30 leaders. Beyond that the count is still too high, which only lists more files.

**Test.** `a_repeated_restore_applies_a_repaired_truncate_although_the_mode_has_changed`, which failed in 3 of 49 runs.
