# `aborted_migration_blocks_damaged_file`

**Found by.** An independent tester (a model).

**How it showed.** The source of an unfinished rebuild was lost, and a migration of that file aborted. Reads of the lost bytes, which
had given `EIO`, then waited.

**Cause.** The aborted destination stays in the record, and `is_history_lost` accepts only members, replacements and destinations.

**Fix.** The record says that the primary has tried every replica, so the route no longer depends on their roles. See [the health of objects](../object-health.md).

**Test.** `lost_bytes_give_an_error_after_an_aborted_migration`.
