# A corrupt fragment on the source of a paused move is not repaired (open)

**Found by.** An independent tester (a model).

**Symptom.** A read found a corrupt fragment on the source of a moving shard. `TARGET_DAMAGED` stayed, `wait` timed out, and the file kept getting new
generations until the move was resumed. No byte was lost.

**Cause,** as read from the source. `report_corrupt_fragment` (`storage/src/shards/corruption.rs`) names the shard without its location, so
`plan_shard_repairs` syncs the destination. The source keeps the range in its damage list, and reports it again.

**Open:** no fix attempted yet.

**Test.** The expected-failure test `paused_move_keeps_corrupt_source`.
