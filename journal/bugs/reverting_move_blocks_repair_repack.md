# A reverting move and a repair's repack wait for each other

**Found by** an independent tester (a model). 0.5.0 has it too.

**Symptom.** A 4+1 codeword had a bad block and a replaced disk. A `migrate` of the file, or a drain that was then cancelled, became `reverting`. After the lost 8 KiB were overwritten, the move stayed
`reverting` and the repack `queued`. The file stayed degraded, and `wait` timed out after 120 s. Another drain of that server ended this state after the cancelled drain, but not after the `migrate`.

**Cause.** The move back ends only with the shard's sync, which reports `Unreadable` until the codeword is rewritten. That rewrite is a recode, which waits for the move.
[`DetachReturn`](reverting_move_blocks_rebuild.md) broke this cycle only for a failed location without a destination, and an aborting migration had no stall timeout.

**Fix.** An aborted migration stops waiting for a move back whose sync has found fragments that no disk supplies, or that has copied nothing for 60 s.
The shard keeps its sources, and its sync continues as a repair. This uses the existing command, so it works before the finalization.

**Test.** `the_move_back_of_an_undecodable_fragment_does_not_block_its_repack`. Its first version passed without the fix, because it removed the lost disk's server, so that the sync
gave up the fragment. The bug needs a disk that could return.

**Cost.** Such a migration is `aborted` while a shard still has fragments on its destination.
