# Recoding in place

**Conclusion.** An automatic repack keeps the file's objects. Each primary rewrites the wasteful ranges as ordinary writes without an ID or a
time, on the condition that the range is unchanged. A file of 160 MiB on seven targets of 40 MiB now takes 160 MiB of overwrites in
128 KiB calls, where it got `ENOSPC` after 21 MiB.

**Problem.** A [repack](repack.md) was a restripe. It needed free space for the whole file, copied all of it for 3% of garbage, and needed the
file's only backing, so a restore that could not end blocked the rebuild.

## Decisions

The alternatives were compared by reasoning, unless stated.

| Question | Chosen | Instead of |
|---|---|---|
| The mutation | `Write`, without an ID or a time | A new variant: the engine, catch-up and placeholders would all treat it as a write anyway. `Fill` loses to the extent that it must replace. |
| The condition | The primary's range watch, in one epoch and generation | A comparison of sequences in the index, which lacks the uncommitted tail. |
| The record | A slot of its own in the striping | The file's `migration`, which would hold up drains for the whole recode. |
| The end | A generation closes it, and a second command drops the groups once all objects have committed that | A seal: readers would wait for it, and with a lost object it unseals the file. An unseal for the whole recode would dirty the archive copy. |
| The proof that a group is empty | Each primary maps its committed index | A sync of the group's shards: the lost shard, which is the reason for the recode, cannot run one. |
| The position | In the leader's memory. A new leader or epoch starts at 0, and finds nothing to rewrite in the finished part. | A committed position, which a range that was skipped would hold back anyway. |
| Another copy count, or a `migrate` into too few domains | Still a restripe | In place, the objects would count as degraded until each had a further replica. A move needs a second copy in any case. |

## Wrong guesses

- **Rewriting in place needs almost no space.** The first version still got `ENOSPC` after 21 MiB. Eight primaries had 8 MiB in flight each,
  the old codewords were freed up to 4 s later, and each attempt that met a full shard left its other fragments until the next sweep. Below
  1 GiB free, a primary now rewrites one codeword at a time and frees the old one at once. A failed attempt always frees its fragments. These were
  changed together, so their single gains are unknown.
- **A conflict is progress, because the write has left the retired group.** With one byte written to each codeword every 100 ms, and fragments that take
  200 ms, the rebuild had not ended after 120 s. The primary cannot commit the unchanged parts of the new codeword, since frees rely on one
  version for each codeword. From the second pass on, the request carries the bytes too, and the primary stores their unchanged parts inline.
- **Overwrites during a stop lacked only the space for a repack.** [No repack was queued](bugs/small_overwrites_get_enospc.md).
- **A metadata restore needs only the retired groups in the labels.** In 2 of 120 seeds of the simulator's restores, a read waited forever. In the one that was
  traced, a first restore had lacked a server, its cluster had recoded the file into a new group, and the second restore returned to the earlier label with
  the same objects. A restripe had replaced the objects, which made that label unusable. The restore now adds the later branch's groups as retired.

## Checks

In 40% of its seeds the simulator queues recodes without cause, with and without new groups. The first 400 seeds finished 1,690 repacks without a
violation. Another 650 seeds passed with the final code: 250 default ones, 100 with frequent sweeps, 80 with rolled-back disks, 60 with full clusters and 160 with
restores of the metadata. It finds the defects `recode-changed-range` and `finish-partial-recode`.

No test reaches the rule that a replica which may lack a committed recode answers no leased read. It follows from reading the client's retries.

## Known costs

- Each generation voids the codewords in flight, and the next call reads them again. Sweeps back off, but truncates that follow each other faster than one
  codeword is read and stored delay an optional recode for as long as they last. That of a drain or a repair [delays them instead](bugs/truncates_starve_recode.md).
- The slices of shared codewords are always rewritten, because a primary does not know whether the other parts are live.
- A pool of six domains keeps its reserve of 1/16, although no file is stored twice. Without it, six targets of 16 MiB with one file of 95% of the offer
  stayed degraded after the loss of a server; with it they are rebuilt. At 100% they stay degraded either way. A copy leaves a margin on each target, which
  is 1/16 of such a small one and 1/64 of a large one. Large targets were not measured.
