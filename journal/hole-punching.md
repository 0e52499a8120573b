# Holes in place of compaction

**Conclusion.** A busy target punches holes into long dead ranges, and copies a segment only if that releases under half of its garbage.

**Problem.** Four jobs rotate checkpoints of 32 MiB equally fast, and retain 2%, 8%, 25% and 65% of a nearly full pool. Every segment mixes the four lifetimes, so the
disks wrote 2.0 bytes for each byte, where the code needs 1.25.

## Options

| Option | Result |
|---|---|
| Copy segments for each file | Not built. Half of the data must still be copied once, which gives 1.9 by calculation. |
| A log head for each file | Not built. Each flush would seek to every head, and recovery needs one order over all of them, which is a new format. |
| Holes | Chosen. The file system reuses the blocks, and the index only lowers the segment's size. 0.4.0 reads such a target. |

Later segments are made of the holes, so a hole must be worth a request: 100 KiB on flash, and 8 MiB on a disk that is rotational, has slow flushes or is bound by seeks.
**So hard disks gain only if a file's data arrives in runs of 8 MiB.** Sorting each flush by file would lengthen those runs; we did not build it. An idle target still copies,
which leaves its free space in one piece.

## Safety

A hole destroys data at once, like the deletion of a segment, and has the same conditions. A checkpoint follows the search for live blobs, because the commit that made
a blob dead may be unlogged. Earlier reads must have ended. And the index's own count of live bytes must not exceed what the search has found.

## Measured

Twelve targets on tmpfs with 4+1, single runs beside other load. Each figure covers 12 to 15 s after at least two turnovers of the pool. Every retained file was verified.

| Targets | `df` | Version | Disk writes per byte | Disk reads per byte | MiB/s |
|---|--:|---|--:|--:|--:|
| 512 MiB | 94 to 95% | Before | 2.04, 1.96 | 0.61, 0.53 | 134, 117 |
| 512 MiB | 94% | Holes | 1.52, 1.50 | 0.15, 0.13 | 110, 121 |
| 1 GiB | 96 to 97% | Holes | 1.41, 1.38, 1.38 | 0.05, 0.03, 0.03 | 207, 214, 228 |

The same pools wrote 1.34 while they filled.

**Wrong guess.** We expected the rate to return with the copies gone. It did not: the servers stayed nearly idle, and the rate followed the pool's free space, which it used up in 1.5 to 2 s.
We suspected the delay from an `unlink` to the deletion of the shards, but it was [the growth budget](aged-pools.md#tmpfs). That entry also has the later rules for hard disks.
