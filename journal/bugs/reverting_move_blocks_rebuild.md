# `reverting_move_blocks_rebuild`

**Found by.** An independent tester (a model).

**How it showed.** A shard moved within a failure domain that then failed, and no domain was spare. The migration stayed `reverting`
after the servers' removal, the file was not rebuilt, and another lost disk gave `EIO`.

**Cause.** The abort sent the shard back to its origin, which was down. Only a finished sync or a relocation ended that move, and the
repack that would rebuild the file waited for the migration.

**Fix.** Once the origin needs a repair and the shard has no destination, the migration stops waiting for it. The shard keeps its sources.

**Test.** `a_move_back_to_a_lost_server_does_not_hold_up_a_repack`, which fails without the fix.

**Cost.** One new variant of the metadata log's shard changes.
