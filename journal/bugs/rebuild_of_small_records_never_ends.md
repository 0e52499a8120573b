# The rebuild of a checkpoint of small records never ends

**Found by.** An independent tester (a model).

**Symptom.** 32 ranks each wrote one segment of a file in records of 100,000 bytes, to 83% of the space that six servers offered. After the loss of
one, the recode from 4+1 to 3+1 filled the other five, and stopped at 60% with "no space is left on a target of the object". The file stayed degraded,
although `ok-to-stop` had agreed, and overwrites could get `ENOSPC`.

**Cause.** A shared codeword has records that are far apart in the file, and is freed only with the last one
(`storage/src/shards/dead_parts.rs`). The recode goes by ascending offset (`storage/src/recode/plan.rs`), so it needs nearly a second copy.
`estimate_recode` (`planning/src/recode.rs`) reserves only the difference between the codes.

**Fix.** The recode runs in [rounds](../recode-rounds.md), each of which frees whole shared codewords, and reserves its bytes.

**Test.** In `crates/system-tests/tests/system/space/coded/recode.rs`: `a_checkpoint_of_small_records_is_rebuilt_in_a_nearly_full_pool`.

**Cost.** A new request. Each round reads the index again and pauses for 0.6 s. Its records stay in shared codewords.
