# `cancel_after_restart_leaves_replica_in_destination_pool`

**Found by.** An independent tester (a model).

**How it showed.** Other, one fault: after a clean restart of a source server, a cancelled migration leaves that server's replicas in the destination pool.

**Promise.** B3, "aborts with the old layout intact". docs/user/guarantees.md: "An aborted migration leaves the data on its old servers, except a shard
whose old server is by then draining, full or gone." Here it is a replica, and its old server is up, active and nearly empty. The restart is one step of the
documented rolling restart. 15 s after "aborted migration 1", the file says `pool a`, and has a copy in pool b. No byte is lost.

**Frequency.** 4 of 4; the control passes. 7b16ad1 has it too (1 of 1).

**Cause.** planning/src/failover.rs, `promote_destinations`, abandons the source at the first outage, however short, and makes the destination a plain
`Role::Copy` (controller-state/src/command/object.rs, `plan.promoted`). migration/abort.rs then sees no destination. Nothing moves a replica back into its file's pool.

**Elsewhere** (from the source). The same after any other abort, and with `-o`. The promoted replica is copied as a repair, without `-W`: 30 MiB took 1.6 s at `-W 1`.

**Fix.** The abort queues a migration that returns those replicas. It waits for a source that is down until its rebuild would start. Two other options were not built:

| Option | Why it was not chosen |
|---|---|
| Replace the source in the file's own pool, instead of promoting its destination | It discards the copied data while a copy is missing, and copies the object twice. A pool without a spare domain still uses the destination's. |
| Keep the source as a standby | The migration can swap before it returns, and it would then return to the pool that the file has left. |

**Test.** `a_cancelled_migration_returns_the_destination_that_took_over_from_a_restarted_source`.
