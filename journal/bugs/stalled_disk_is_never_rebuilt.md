# A stalled disk was never rebuilt

**Found by.** An independent tester (a model).

**How it showed.** The drain of a server whose disk had stopped stayed at 0%, and so did the rebuild after the grace period. `status`
reported nothing as degraded.

**Cause.** A sync preferred to copy from the stalled source. The server kept its connection alive, so that call never failed, and decoding
started only after a failure.

**Fix.**
- A server fails the queries of other servers that have waited 2 s while its disk counts as stalled. That covers syncs, catch-up, fills,
  `mirror verify` and `fsck`. A timeout at the caller would also end calls to a disk that is only busy.
- The routes mark a shard with a stalled, slow or offline source. Its sync decodes first.
- A coded read that waits for a stalled shard asks the unreachable ones again every 2 s.
- The data on a stalled disk counts as degraded.

**Tests.** `a_drain_decodes_the_fragments_of_a_stalled_disk`, `the_shard_of_a_stalled_disk_counts_as_degraded` and
`a_read_that_waits_for_a_stalled_shard_asks_one_that_has_returned`.

**Cost.** The drain of a slow disk reads k fragments for each one that it moves.
