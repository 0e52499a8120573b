# A corrupt fragment on the source of a paused move is not repaired

**Found by.** An independent tester (a model).

**Symptom.** A read found a corrupt fragment on the source of a moving shard. `TARGET_DAMAGED` stayed, `wait` timed out, and the file kept getting new
generations until the move was resumed. No byte was lost.

**Cause.** `report_corrupt_fragment` (`storage/src/shards/corruption.rs`) names the shard without its location, so
`plan_shard_repairs` syncs the destination. The source keeps the range in its damage list, and reports it again.

**Fix.** A repair's sync asks each source whether it is damaged, and replaces its corrupt fragments with the location's own, after a comparison with the
reference's checksum (`storage/src/shards/sync/source_repair.rs`). So the first report completes the destination, and the next one repairs the source.

**Rejected, without a measurement.** `SuspendMove` would sync the origin, but discards the shard's progress, so a limited move off a disk that keeps getting
bad blocks might never end. A report that names the location needs a new variant, and so the finalization.

**Test.** `corrupt_fragments_on_the_source_of_a_paused_move_are_replaced`.

**Cost.** A repair that finds stored fragments makes one request to each source for each page of references. A source can delay a page by 2 s.
