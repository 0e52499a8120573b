# A repack expands a sparse file of small records

**Found by.** An independent tester (a model).

**Symptom.** Ranks wrote records of 100,000 bytes with holes between them. The automatic repack stored each as three whole copies. A nearly full pool
went from 2,027 to 2,227 MiB, and new files got `ENOSPC`.

**Cause.** `is_loosely_packed` (`planning/src/repack.rs`) assumes that all data ends in full codewords. But the recode
rewrites every shared slice, and `store_data` (`storage/src/recode/mod.rs`) stores a segment under 240 KiB inline. That growth is checked against the
target's margin, and not the pool's headroom.

**Fix.** A primary [joins short segments](../recode-rounds.md#short-segments) into shared codewords of the full width. It skips a codeword that would not free more than it stores.

**Test.** In `crates/system-tests/tests/system/space/coded/recode.rs`: `the_repack_of_small_records_frees_space_without_a_second_copy`.

**Cost.** A file with holes or small stripe units gets shared codewords, which are freed only with their last slice.
