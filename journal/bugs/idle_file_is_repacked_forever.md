# An idle file is repacked by every scan

**Found by.** An independent tester (a model).

**Symptom.** A file with stripe units of 2 MiB was written in records of 1 MiB after a header of 200 KiB. With `repack_age_seconds = 4`, it was
repacked 24 times in 30 s, and kept 290 MiB instead of 250 MiB. By default that is four repacks a day.

**Cause.** `select_segments` (`storage/src/recode/plan.rs`) leaves a full codeword that crosses a chunk boundary, so the
inline bytes before it never join one. `is_loosely_packed` (`planning/src/repack.rs`) ignores `is_packed` for a dense file whose units are a power of
two.

**Fix.** The inline and narrow ends [share codewords](../recode-rounds.md#short-segments), so the first repack frees their space. After the finalization only a
recode sets `is_packed`, and the scan honours it for every file.

**Test.** In `crates/system-tests/tests/system/space/coded/recode.rs`: `a_file_whose_codewords_cross_the_chunks_is_repacked_once`.

**Cost.** A restriped or restored file that stores 10% more than its code needs gets one recode. A dense file that a fill of version 5 left as whole copies,
and that is not repacked before the finalization, stays so until it is written or `migrate --repack` runs.
