# Reading fragments from hard disks

**Conclusion.** A disk that is bound by seeks reads 4 MiB of a shard at a time into the page cache, while that spares reads. A cold restart is
then about as fast as with two copies. Random reads of 1 MiB remain at about 55%, because each needs four disks.
[disk-scheduler.md](disk-scheduler.md) has the current rule and figures.

**Problem.** A fragment of 256 KiB cost two seeks: the probe of the page cache loads the block checksums, and the direct read then starts in the
same page. Coded files were read at 40% of the rate of 5b332e5, and drained at a third.

Six servers each had XFS on a model of a hard disk (6 ms per seek, 220 MB/s, no reordering). 64 threads wrote a file of 1.5 GiB in segments, which
was then read cold and verified. The figures are MiB/s of three alternating runs. 5b332e5 is a release build, and the others are development builds.
Other jobs kept the load average at 84 to 138 on 32 cores, so the seek counts are the more reliable figures.

| | 5b332e5, two copies | 4+1 | 4+1 with read-ahead |
|---|---|---|---|
| 64 readers of their segments | 223, 218, 259 | 88, 94, 90 | 248, 261, 204 |
| … seeks per MiB | 2.8 | 8.8 | 0.5 |
| … with one server stopped | 116, 121, 123 | 74, 85, 82 | 254, 329, 309 |
| One reader of the whole file | 231, 120, 272 | 93, 106, 104 | 144, 166, 214 |
| 16 readers of 128 random records | 204, 175, 215 | 97, 110, 115 | 110, 114, 121 |
| Drain of one idle server, by its stored bytes | 96, 58, 55 | 17, 19, 18 | 68, 81, 79 |

| Attempt, one run each | Result |
|---|---|
| Buffered reads of single fragments | 4 seeks per MiB: 192 for one reader, and 205 for random records |
| Windows are assumed to stay cached | After an eviction, nothing was prefetched again. A window that is over 1 s old is now probed. |
| Up to 128 windows may spare nothing | Random records: 69, and 10 times their bytes read. 64 readers: 371, against 300 with 12 windows, at the same number of seeks. |

The random records take one second, of which the first 12 windows of each disk are most. The trade-off is accepted for restarts and drains.

**Not built: sorting the queued reads.** It does nothing for one reader, and still seeks over the parity and over fragments whose readers are
late. A sync does request its fragments in the order of the source's log, so each window serves 16 of them.

## Flash disks that were taken for hard disks

The table above is from a build that decided by the mean of 8 reads. On a busy virtual disk, one stall then started 30 s of read-ahead,
which halved the rate. Now 32 of 48 reads must be slow, and cold fragments from 120 KiB are read directly. **The hard-disk model was not
run again.** By calculation the longer sample takes it 0.7 s in every 30 s.

64 readers of a cold 2 GiB file, 8 servers on one disk, nine runs in three alternating clusters, release builds. The data was not
verified, and other jobs kept the load average at 56 to 119 on 32 cores.

| | MiB/s | Servers' CPU s per GiB | Mounts' |
|---|--:|--:|--:|
| 5b332e5 | 2,498 (2,289-2,847) | 1.6 | 1.2 |
| 4+1 before | 1,277 (1,103-1,358) | 3.4 | 2.1 |
| 4+1 after | 2,082 (1,891-2,287) | 2.9 | 1.9 |

| Attempt | MiB/s |
|---|--:|
| Direct reads alone | 1,268-1,284 |
| With them, 4 slow reads of 8 | 1,134-2,384 |
| With them, no read-ahead at all | 1,921-2,649 |

What remains in the profiles is the cost of four requests per MiB, mostly context switches, and the copy that joins the fragments, which
is 10% of a mount's time.
