# An idle file is repacked by every scan (open)

**Found by.** An independent tester (a model).

**Symptom.** A file with stripe units of 2 MiB was written in records of 1 MiB after a header of 200 KiB. With `repack_age_seconds = 4`, it was
repacked 24 times in 30 s, and kept 290 MiB instead of 250 MiB. By default that is four repacks a day.

**Cause,** as read from the source. `select_segments` (`storage/src/recode/plan.rs`) leaves a full codeword that crosses a chunk boundary, so the
inline bytes before it never join one. `is_loosely_packed` (`planning/src/repack.rs`) ignores `is_packed` for a dense file whose units are a power of
two.

**Open:** no fix attempted yet.

**Test.** The expected-failure test `idle_file_is_repacked_forever`.
