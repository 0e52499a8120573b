# The rebuild of a checkpoint of small records never ends (open)

**Found by.** An independent tester (a model).

**Symptom.** 32 ranks each wrote one segment of a file in records of 100,000 bytes, to 83% of the space that six servers offered. After the loss of
one, the recode from 4+1 to 3+1 filled the other five, and stopped at 60% with "no space is left on a target of the object". The file stayed degraded,
although `ok-to-stop` had agreed, and overwrites could get `ENOSPC`.

**Cause,** as read from the source. A shared codeword has records that are far apart in the file, and is freed only with the last one
(`storage/src/shards/dead_parts.rs`). The recode goes by ascending offset (`storage/src/recode/plan.rs`), so it needs nearly a second copy.
`estimate_recode` (`planning/src/recode.rs`) reserves only the difference between the codes.

**Open:** no fix attempted yet.

**Test.** The expected-failure test `rebuild_of_small_records_never_ends`.
