# A waiting rebalance keeps full targets from being relieved

**Found by.** An independent tester (a model).

**Symptom.** A target stayed at 5% available while one move of a rebalance in another pool waited for a slow upload.

**Cause.** Low space was only checked while no rebalance ran.

**Fix.** The relief joins the running rebalance. A target is left out while moves off it can proceed, because its usage does not show them
yet.

**Test.** `a_full_target_is_relieved_while_a_rebalance_waits_for_another_migration`, which failed without the fix.

**Cost.** One scan of the rebalance's migrations per full target every 5 minutes.
