# Files without a pool filled a small pool

**Found by.** An independent tester (a model).

**How it showed.** A pool kept 8 MiB of its headroom of 97 MiB, and its overwrites got `ENOSPC` after the loss of a server.

**Cause.** Only the primary's pool was charged for a write, wherever its fragments and backups were.

**Fix.** A shard charges the fragments of a file that spans pools to a budget of its own pool, while another pool has room. A
primary charges inline data to the pool of each backup. Writes to the holes of a backed object
count as growth too.

**Test.** `fragments_of_files_without_a_pool_leave_the_headroom_of_a_small_pool`,
`a_backup_leaves_a_pool_that_has_only_its_headroom_left`, `writes_to_the_holes_of_a_restriped_file_end_at_the_headroom`.

**Cost.** Files with shards in a full pool get narrower codewords. Heartbeat replies list the targets of other pools that have
under 8 GiB each to spare.

**Mistakes of the first version**, which a reviewing tester (a model) found:

| Reproducer | Cause | Fix and test |
|---|---|---|
| `released_file_overwrite_gets_enospc` | A write to bytes that were only in the tier counted as growth. | It is an overwrite again. `an_overwrite_of_a_released_file_succeeds_in_a_full_pool` |
| `small_full_pool_fails_other_writes` | Each move out of the full pool counted as a deletion, or lowered its demand for a moment, and so stopped the other moves, while the writes were still refused. | A move needs only a pool that is at its limit now, and `ENOSPC` needs that too. `concurrent_writers_without_a_pool_continue_once_a_small_pool_is_full` |
| `second_pool_fails_large_overwrites` | A shard cannot tell an overwrite, so it refused those too, and they became whole copies. | After a refusal, a client asks the primary whether the range has data. `overwrites_keep_their_code_in_a_full_pool_beside_one_with_space` |

With the second of those fixes alone, its test still failed: just below the limit, one of eight writers lost the race for each small
budget for 4 s. Writes now wait for a budget in order of arrival.
