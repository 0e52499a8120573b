# Writes to a pool without servers waited forever

**Found by.** An independent tester (a model).

**Symptom.** After a pool was drained and removed, the first write to a new file in a directory with that pool hung, with `health: ok`.

**Cause.** The allocator found no target and answered with a retryable error. No health check looked at single pools.

**Fix.** `resolve_pool`: a pool whose targets are all lost or drained restricts nothing. `status` shows `POOL_UNAVAILABLE` with the name of
each pool in which a writer finds too few failure domains. A migration into such a pool still aborts. The first attempt gave `ENOSPC`, which
would have ended jobs after a pool's rename.

**Test.** In `crates/system-tests/tests/system/shard_syncs/placement.rs`:
`a_file_of_a_retired_pool_uses_the_other_servers_but_no_migration_into_it_succeeds`.

**Cost.** Such files use the space of other pools, and stay there if the pool returns.
