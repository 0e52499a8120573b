# A flipped bit after a crash dropped the writes since the last start

**Found by.** A developer, while fixing [another flipped bit](corrupt_target_stops_whole_server.md).

**How it showed.** In a test of the engine, a target crashed before its first checkpoint after a start, and the bit that selects redb's
commit slot was flipped. The target opened without its acknowledged write.

**Cause.** The flip opens the previous checkpoint, which looks like an interrupted commit. Recovery normally replays the log from
there. But a start changes the nonce, so the checkpoint before it found no later batch, and ignored the watermark.

**Fix.** A start writes two checkpoints, so both slots have the current nonce.

**Test.** `the_previous_checkpoint_finds_the_batches_after_a_restart`.

**Cost.** One more commit of the index at each start.
