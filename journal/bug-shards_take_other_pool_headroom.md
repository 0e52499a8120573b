# Files without a pool filled a small pool

**Found by.** An independent tester (a model).

**How it showed.** A pool kept 8 MiB of its headroom of 97 MiB, and its overwrites got `ENOSPC` after the loss of a server.

**Cause.** Only the primary's pool was charged for a write, wherever its fragments and backups were.

**Fix.** A shard charges the fragments of a file that spans pools to a budget of its own pool, while another pool has room. A
primary charges inline data to the pool of each backup. Writes to the holes of a backed object, and to a released file whose fill
has no space, count as growth too.

**Test.** `fragments_of_files_without_a_pool_leave_the_headroom_of_a_small_pool`,
`a_backup_leaves_a_pool_that_has_only_its_headroom_left`, `writes_to_the_holes_of_a_restriped_file_end_at_the_headroom`.

**Cost.** Files with shards in a full pool get narrower codewords. Heartbeat replies list the targets of other pools that have
under 8 GiB each to spare.
