# `rebalance_within_lost_server_blocks_rebuild`

**Found by.** An independent tester (a model).

**How it showed.** A server died while `rebalance` moved shards between its two disks. Those files were never rebuilt.

The cause, fix, test and cost are those of [`reverting_move_blocks_rebuild`](reverting_move_blocks_rebuild.md).
