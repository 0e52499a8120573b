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

## The pace of a copy

A sync had 32 MiB in flight, whatever the writers had. Where CPUs or links are the limit, no fair queue applies, so that set its share. Beside 64 writers on one machine, six
syncs wrote a third of all bytes. Beside 512 writers on 12 machines, the drain ended 4 to 7 s after them.

| Attempt | Result |
|---|---|
| Half a byte of copy for each written byte | `drain-growing` on tmpfs ended up to 0.09 s after its writers in 12 of 24 runs. |
| 4 bytes for growth and a quarter for overwrites, which the client tells apart (kept) | In `drain` on 8 cores the copy is 14% of the bytes, and takes 4.4 s in place of 2.0. |
| The copy's lag counts as the shard's load (kept) | Measured only with the above, in the table below |
| Skipping the fragments that are freed after the listing (kept) | Each had cost a failed copy and a failed decode. A test's migration of 15 s ends within 8. |

`drain-mpi` on 12 storage machines, whose links were the limit. These are single runs within ten minutes, of 12 GiB except for 14 in the second row:

| | MiB/s | Slowest write (s) | Drain (s) | Its end, after the last writer's (s) |
|---|--:|--:|--:|--:|
| Before | 921 | 2.4 | 14.3 | 3.0 |
| Paced (kept), among other changes | 832 | 2.2 | 15.4 | 0.8 |
| … and copied on four connections (reverted) | 722, 673, 845 | 4.6, 2.8, 4.3 | 8.9, 10.9, 12.2 | Before it twice; 0.5 |

**On machines the drain still ends after the writers.** A shard has one destination, which must receive a quarter of a server's final data while the writers send
it three quarters. So the copy needs 25% of that link, and TCP gives one connection beside eight clients 11% (calculated). Four connections get it, but bring writes close to the 5 s
limit, and clients come first. Smaller shards would spread the copy over more destinations; that was not built.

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
