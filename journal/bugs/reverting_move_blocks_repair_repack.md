# A reverting move and a repair's repack wait for each other

**Found by** an independent tester (a model). 0.5.0 has it too.

**Symptom.** A 4+1 codeword had a bad block and a replaced disk. A `migrate` of the file, or a drain that was then cancelled, became `reverting`. After the lost 8 KiB were overwritten, the move stayed
`reverting` and the repack `queued`. The file stayed degraded, and `wait` timed out after 120 s. Another drain of that server ended this state after the cancelled drain, but not after the `migrate`.

**Cause.** By the source, the move back ends only with the shard's sync, which reports `Unreadable` until the codeword is rewritten. That rewrite is a recode, which waits for the move.
[`DetachReturn`](reverting_move_blocks_rebuild.md) breaks this cycle only for a failed location without a destination, and an aborting migration has no stall timeout.

**Fix.** None was tried.

**Test.** The expected failure `reverting_move_blocks_repair_repack`.
