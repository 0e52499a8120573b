# A migration's bandwidth limit delayed the rebuild of a replica

**Found by.** An independent tester (a model).

**Symptom.** Beside `migrate -W 1K`, objects of a removed server were still degraded after 30 s.

**Cause.** The failover made the migration's destination a member. Its repair had no limit, but waited for the token bucket of the limited
pass.

**Fix.** A call without a limit resets the bucket.

**Test.** `a_destination_that_replaces_a_lost_copy_forgets_the_limit_of_its_migration` in
`crates/system-tests/tests/system/shard_syncs/repair_priority.rs`.

**Cost.** None.
