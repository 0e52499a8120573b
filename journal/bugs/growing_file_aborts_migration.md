# A file that gained many components aborted its migration

**Found by.** An independent tester (a model).

**Symptom.** After nine new components, `migrate -p` ended with `its destinations failed repeatedly`.

**Cause.** The fix of [destination_loss_stalls_growth](destination_loss_stalls_growth.md) adds moves for new data, and each counted as a
failed destination.

**Fix.** Only a new destination for a replica that was already leaving counts. Earlier releases logged no other kind.

**Test.** `a_migration_finishes_although_its_file_gains_many_components` in `crates/system-tests/tests/system/shard_syncs/placement.rs`.

**Cost.** None.
