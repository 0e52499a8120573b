# The repack of a checkpoint fills a nearly full pool

**Found by.** An independent tester (a model).

**Symptom.** In a pool that was over 95% full, the close of a checkpoint of small records started a repack. That took the pool from 2,031 to 2,155
MiB, and so into its headroom. New files got `ENOSPC`, and the space did not return.

**Cause.** Shared codewords [are freed late](rebuild_of_small_records_never_ends.md), and a recode that keeps its groups
reserves nothing (`planning/src/recode.rs`). Once the shards are full it skips the rest, and the file stays marked as packed.

**Fix.** The recode runs in [rounds](../recode-rounds.md). An optional round takes a quarter of the space below the headroom, or the shortest round if that is more.
If not even that fits, the shared codewords stay, and the file does not count as packed.

**Test.** In `crates/system-tests/tests/system/space/coded/recode.rs`: `the_repack_of_small_records_frees_space_without_a_second_copy`.

**Cost.** The shortest round, 1/256 of the file or two codewords for each object, can use the headroom for some seconds.
