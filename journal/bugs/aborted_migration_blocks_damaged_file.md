# `aborted_migration_blocks_damaged_file`

**Found by.** An independent tester (a model). It is open, and there was no time to try a fix.

**How it showed.** The source of an unfinished rebuild was lost, and a migration of that file aborted. Reads of the lost bytes, which
had given `EIO`, then waited.

**Cause.** The aborted destination stays in the record, and `is_history_lost` accepts only members, replacements and destinations.

**Test.** The expected-failure case of this name.
