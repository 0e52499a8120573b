# The leader's syncs of shards

**Conclusion.** The leader has one operation for shards: raise the fence, perhaps add a location, and sync. A migration redirects a shard's
writes in its first log entry, so it needs no mirror phase for coded data, and its abort is a move back.

**Problem.** A drain of whole copies writes each new byte a third time until its swap, and must outrun the writers. Fragments never
change, so neither is necessary for them.

Only the chosen designs were built. The others were rejected on paper.

| Question | Chosen | Rejected |
|---|---|---|
| Where do a moving shard's writes go? | To the destination | Closing the shard: a drain of two of eight servers leaves a 4+1 group four open shards. |
| When is an abort reported? | After the move back. The phase `reverting` keeps its reason. | At once: an operator could then destroy the only holder of the newest fragments. |
| When do the objects mirror? | After the shards are synced | Beside them: inline writes would pay for a third copy during the whole move. |
| A destination is down | It becomes a source, and the shard moves on, up to four sources. | Waiting five minutes for its repair, while the migration holds its slots |
| Fewer domains than shards | A repack | Dropping the spare in place: no shard has a fixed role, so five of six references name it. |
| A rebuild finds too few fragments | The failed disks stay referenced. | Ending the sync: a disk that returned would be emptied, with the only means of recovery. |
| Which shards sync after a reboot? | Those written since their last sync, whose end records the disk's counter | All: a listing of every object on the disk |

## Mistakes in the first draft

- The probe of a damaged range only asked the primary, which answers with references. It would have cleared every loss of coded data.
- A sweep or a move took a new epoch, which hid an earlier rollback of the disk from `status`. The command now turns that into a check.
- Each report of a corrupt fragment restarted the sync, so a reader could have kept a rebuild from ending.
- Shards chose their destinations in order, so one that could stay in its rack took the only free rack from one that could not.

Found later, by reading the code:

- A periodic sweep that met a rollback kept its older fence, and so skipped the lost fragments of the current generation.
- A rebuild that lacked fragments waited only for its own failed disk, and not for those of the other shards.

The simulator found a fill that never ended: each generation made it encode its piece again, and sweeps came faster than its
transfers. It now keeps the fragments that no fence has voided, as a client does.

## Model

We ran the design's exhaustive model again with these rules: writes are redirected before any copy, the swap checks the fence, and a sweep
fences the previous generation and skips moving shards. It has one parity, one source, and neither readers nor fills.

| Runs | Result |
|---|---|
| 13 distinct configurations | 9 pass, with 38 million states. The other 4 did not end in 200 s. |
| 28 removed rules | 26 fail. One no longer exists, because no shard is closed. The swap's fence check gave no result in 60 s. |
