# Files of a renamed pool got no failover or rebuild

**Found by.** An independent tester (a model).

**Symptom.** After `server.pool` had changed on all servers of a pool, one lost server blocked writes, and nothing was rebuilt.

**Cause.** The files kept the old name, which matched no target.

**Fix.** As in [retired_pool_blocks_writes.md](retired_pool_blocks_writes.md). While a pool keeps some servers, but too few, writes
wait and `POOL_UNAVAILABLE` names it.

**Test.** In `crates/system-tests/tests/system/shard_syncs/placement.rs`: `a_file_fails_over_and_is_rebuilt_after_its_pool_was_renamed`.

**Cost.** None beyond that fix.
