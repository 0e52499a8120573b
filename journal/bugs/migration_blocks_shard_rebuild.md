# A limited migration blocked the rebuild of a shard

**Found by.** An independent tester (a model).

**Symptom.** A removed server's shard was not rebuilt beside `migrate -W`, and a later disk loss gave `EIO`.

**Cause.** The sources and destinations of the moving shards occupied every free failure domain, and nothing ended the move. A paused move
whose only destination was lost stayed degraded in the same way.

**Fix.** A blocked repair aborts the move if the plan succeeds with the shards back at their origins, or if a repack is queued. Lifting the
limit instead would copy whole shards before the rebuild; the move back copies only new fragments.

**Test.** In `crates/system-tests/tests/system/shard_syncs/repair_priority.rs`:
`a_repair_aborts_a_migration_that_occupies_the_free_failure_domains` and
`a_paused_migration_returns_the_shard_of_its_only_destination_when_that_is_lost`.

**Cost.** Such a `migrate` must be started again. Drains retry by themselves.
