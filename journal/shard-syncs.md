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
