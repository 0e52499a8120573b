# Aged pools, and drains of full disks

**Conclusion.** A hard disk writes each flush file by file, and punches holes of 1 MiB before its space is low. An aged pool then compacts nothing, and is six times as fast.
**It gets 70% of a fresh pool's rate, against a goal of 80%.** On tmpfs the limit is the growth budget, which is proportional to the pool's free space.

All figures are single runs without LTO, beside other load, with verified bytes. `rotation` in [bench/disks](../bench/disks/README.md) runs four jobs that retain 2% to 65% of a pool
of eight targets of 2 GiB. It aims at 85%, and `df` showed 88% to 94%. Such disks have segments of 8 MiB instead of 64 MiB.

## Hard disks

| FIFO model, XFS | Fresh (MiB/s) | Aged (MiB/s) | Disk writes per byte | Disk reads per byte | Slowest write (s) |
|---|--:|--:|--:|--:|--:|
| Before | 486 | 50 | 3.36 | 0.95 | 8.9 |
| Runs, holes of 1 MiB, and early punching | 496, 504 | 280, 268 | 1.75, 1.98 | 0 | 2.8, 2.4 |
| No zeros while a target punches | 470 | 331 | 1.32 | 0 | 1.7 |

The three changes of the second row were not run separately. Its holes had 3 MiB on average. A trace showed that zeros made up the excess writes: each punch freed the space for more.
What limits the last row was not isolated; the seeks between the holes are the likely cause.

- **Runs.** Early batches wrote the changes in order of arrival, so a file's run was one fragment. They now wait for their flush while several replicas get large writes. One shared file is not affected.
- **The hole size.** At an occupancy of 3/4, compaction transfers six times what it releases. A hole costs two seeks, or 4 MB of transfer, so by calculation it pays from 0.7 MiB on.
- **Not measured:** how the file system's free space fragments over many turnovers, and the reads of segments that are made of holes.
- **Not built:** a log head for each file. A run cannot exceed what one file has in flight to one disk, so only that, or sorting in a flash journal, makes whole segments die together.

## Scattered garbage

An independent tester (a model) found that the search for holes slowed small overwrites: before each compaction it looked up every blob of up to 64 segments.
A segment with too few holes is now scanned again only once its garbage has grown by half, or when it is the next to be copied.

| Random writes of 8 KiB, two targets of 256 MiB on tmpfs, 85% full | CPU time of reclamation per write, in two periods of one run (µs) |
|---|--:|
| The search ends at the first segment with too few holes | 239, 239 |
| It scans 64 segments | 1,382, 1,366 |
| It remembers those segments (a test build) | 347, 354 |

## tmpfs

**Wrong guess:** that the delay from an `unlink` to the deletion limits the rate. The pool compacted nothing, and wrote 1.28 bytes per byte. Each heartbeat reply grants a quarter of the
free space, and charged every byte as two copies. So no pool could take more than half of its free bytes in a second.

| | Fresh (MiB/s) | Aged (MiB/s) | `df` |
|---|--:|--:|--:|
| Before | 2,542 | 686 | 88% |
| A coded write is charged by its code | 2,368 | 1,015 | 90% |

With 4+1 the limit is now 0.8 times the free bytes per second, so by calculation it ends at 3 GiB of free space for this rate. A larger share would overshoot the pool's limit.

## Overwrites beside a drain

With 6 GiB of earlier files and a checkpoint of 2 GiB, the drain of two servers ended after 14.7 s. The job wrote 475 MiB/s, or 45% of what the six disks allow beside the copies, and one write took 4.3 s.
The files before it got 44% to 48% of eight disks without any drain. So the limit is the fixed cost of the flushes, not the drain. The cause of the slow write, in which two disks took 2 s, is unknown.

With an `fsync` after each pass it wrote 227 MiB/s. [The kernel's inode lock](bugs/fsync_convoy_stalls_writes.md) causes that.

## Dense servers

Six servers had 12 disks of 25 MB/s each, and 4 GiB of files.

| Case | Moved | Duration | Read and written by all disks |
|---|--:|--:|--:|
| A lost disk, with its server's restart and 1.5 s of `wait` | 75 MiB | 5.7 s | 459 and 268 MiB |
| A drained server | 839 MiB | 21.6 s | 5.4 and 6.2 GiB |

Five servers are too few for groups of six shards, so that drain recoded every file, with flushes of about 0.3 MiB. A run with seven servers ran out of memory.

Draining 2 PB in 72 hours means 77 MB/s from each of 100 disks of 20 TB, or 31% of 250 MB/s. The sources of the drain beside overwrites gave 79 MB/s each. The recoding drain emptied
its disks at 14% of their rate, which would take 160 hours.
