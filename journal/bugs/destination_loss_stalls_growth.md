# A migration's lost destination stalled the file's writer

**Found by.** An independent tester (a model).

**Symptom.** A write that needed a new component waited 13 s, or without a limit beside a paused migration.

**Cause.** New components and failover replacements could use only the running migration's placement.

**Fix.** Both use the file's own placement first, and the migration's only if that fails. Before its swap, the migration adds a move for
every replica and shard outside its placement.

**Test.** In `crates/system-tests/tests/system/shard_syncs/placement.rs`:
`a_file_grows_and_fails_over_while_its_migration_has_lost_a_destination`.

**Cost.** Data that is written before those moves begin is copied once more.
