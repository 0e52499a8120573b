# A cancelled migration left new groups in its destination pool

**Found by.** An independent tester (a model).

**Symptom.** A file that grew during `migrate -p` kept 18 of 24 shards there after the abort.

**Cause.** New groups were allocated in the destination, and so had no origin to return to.

**Fix.** As in [destination_loss_stalls_growth.md](destination_loss_stalls_growth.md). Data for which the old placement had no room
stays in the destination.

**Test.** In `crates/system-tests/tests/system/shard_syncs/placement.rs`:
`data_that_is_allocated_during_a_migration_ends_in_the_pool_of_its_outcome`.

**Cost.** None beyond that fix.
