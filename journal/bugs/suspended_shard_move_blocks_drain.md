# A backed-off move of shards blocks the drain of its destination

**Found by.** An independent tester (a model).

**Symptom.** The drain neither ended nor named a cause.

**Cause.** The destination stays a source during a [back-off](coded_migration_ignores_slowdown_budget.md), and nothing copied from it.

**Fix.** The origin syncs as soon as such a source drains, and a synced origin drops its sources.

**Test.** `the_destination_of_a_backed_off_move_can_be_drained`, which failed without the fix.

**Cost.** That shard's copy starts again at the next try.
