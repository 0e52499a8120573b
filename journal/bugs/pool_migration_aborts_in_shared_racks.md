# A migration between pools that share racks aborted

**Found by.** An independent tester (a model).

**Symptom.** 5 to 8 of 12 coded files found no destination in an empty pool with enough failure domains.

**Cause.** A shard that could move within its rack took a free rack that another one needed.

**Fix.** If the first plan leaves a shard without a destination, the second gives each shard its own domain first. No other shard of the
group can use that domain, so this loses no solution.

**Test.** In `crates/system-tests/tests/system/shard_syncs/placement.rs`: `every_shard_finds_a_destination_in_a_pool_that_shares_failure_domains`.

**Cost.** None.
