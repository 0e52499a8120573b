# The repack of a checkpoint fills a nearly full pool (open)

**Found by.** An independent tester (a model).

**Symptom.** In a pool that was over 95% full, the close of a checkpoint of small records started a repack. That took the pool from 2,031 to 2,155
MiB, and so into its headroom. New files got `ENOSPC`, and the space did not return.

**Cause,** as read from the source. Shared codewords [are freed late](rebuild_of_small_records_never_ends.md), and a recode that keeps its groups
reserves nothing (`planning/src/recode.rs`). Once the shards are full it skips the rest, and the file stays marked as packed.

**Open:** no fix attempted yet.

**Test.** The expected-failure test `repack_of_checkpoint_fills_pool`.
