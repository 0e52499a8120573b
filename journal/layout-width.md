# How many objects and shards a file gets

**Conclusion.** The leader counts a file's opens for writing. With one writer it inserts narrow components before the wide one, and with many it
adds groups. Both use layouts that every mount already reads. A primary indexes its references by shard for a sweep.

**Problem.** Each file over 4 MiB got 33 objects, and over 64 MiB also 33 shards. One checkpoint with 384,000 files would create 38 million
replicas. A shared file never got more than those shards, however many disks the pool had.

## Options

Only the chosen ones were built.

| Question | Chosen | Rejected |
|---|---|---|
| Who is the only writer? | One open for writing since the file last had no writer. Each such open reaches the leader, also from a mount of 0.4.0. | Sessions: all ranks may share one mount. The order of offsets: two ranks in lockstep look like one writer, and one split write like several. A new request: old mounts lack it. |
| How does a file stay narrow? | The unallocated last component is split. | A longer first object: its replicas store its range, which appends and fills rely on. One object for the first GiB: a header would cost a shared file its width. |
| Which files adapt? | Those with the default components, or with the ones derived from them. Their ends, 36 and 260 MiB, are unlikely to be requested. | A flag in the record: each restripe, label and archive copy would have to carry it. |
| How do sweeps scale? | An index on the primary, for one generation | Groups that belong to objects: old mounts choose any group. Digests that skip a sweep: each hedge leaves garbage, so they would seldom match. |

## One file for each rank

512 ranks write 8 MiB each during a drain of two of eight servers. The machine had a load average of 150 to 250 from other work, so the
figures are rough. The shared file is the reference, with the new build.

| | tmpfs, 16 mounts, 3 runs: MiB/s | Slowest create (s) | Modelled disks, 4 mounts: MiB/s | Slowest write (s) | Drain (s) |
|---|--:|--:|--:|--:|--:|
| One shared file | 1,266, 2,032, 2,501 | | 596 | 1.8 | 3.7 |
| Before | 1,669, 1,551, 1,798 | 2.5 | 523 | 3.8 | 17.1 |
| One object | 1,965, 1,935, 2,031 | 1.9 | 554, 442 | 4.1, 5.7 | 12.6, 13.5 |
| … and coded after 1 MiB instead of 4 (kept) | 1,745, 2,220, 2,306 | 2.2 | 520 | 1.8 | 25.4 |

The wrong guess was that the objects were the main cost. On eight servers a file had only nine, and the last create returns near the end of
the run: the kernel passes one create at a time for each directory and mount, and each waits for a commit on busy CPUs.

The last row was measured with a lower inline length for all files. The code applies it only after a large first write, and exempts a write
that may be the whole file, since a chunk of an array should not pay for six shards. A file of 1 to 4 MiB that several large calls write now
does pay, and that cost was not measured. In that one run the drain took twice as long, for an unknown reason.

## Dense servers

512 ranks write one file of 4 GiB on 6 servers with 12 modelled disks of 20 MB/s each, which allow 1,099 MiB/s. One run each:

| | Write, MiB/s | Slowest write (s) | Cold read, MiB/s |
|---|--:|--:|--:|
| Before | 375 | 3.1 | 454 |
| A shard on each disk | 592 | 2.1 | 802 |

That is 54% of the limit, and the goal was 70%. The disks were busy for 84% of the time, and seeks and flushes took a third of that, at 0.6 MB
for each flush. With 60 disks for each server only the placement is tested: the one attempt ran out of memory in the disk model.

| Servers x disks | Writers | Shards, each on its own disk | The file's record, bytes |
|---|--:|--:|--:|
| 60 x 200 | 8 | 33 | 2,362 |
| 60 x 200 | 512 | 506 | 8,722 |
| 60 x 200 | 8,192 | 1,023 | 15,673 |

A capability has a fixed size. Each layout reply and `Configure` lists all shards.

## Sweeps

A listing scanned all of an object's extents for each shard. For 20,000 references with five fragments each:

| Shards | 6 | 33 | 256 | 1,024 |
|---|--:|--:|--:|--:|
| Extents read before (calculated) | 120,000 | 660,000 | 5,120,000 | 20,480,000 |
| With the index (counted in its test) | 120,000 | 120,000 | 120,000 | 120,000 |

**Open.** Each shard still calls each object. The default striping has at most 41 objects, so its calls are linear in the shards, but
`setstripe -c N` has N of both. Skipping the pairs without a fragment needs a new form of `SyncShard`.

## Independent test

An independent tester (a model) compared each read with a model of the file, while 158 files widened. The faults were killed and paused servers, killed
metadata replicas and workers, drains, restripes and releases. Some runs had mounts of 0.4.0, files of 13 groups, or a metadata restore afterwards.
No answer was wrong. Two jobs are slower than with 0.4.0, measured at a load average of about 150.

**Small overwrites of one writer's file.** One writer fills 256 MiB, and then 32 ranks on 4 mounts overwrite it. Each of 16 servers is limited to 20 MiB/s.

| MiB/s | 47,008 bytes | 1 MiB | Reads of 1 MiB |
|---|--:|--:|--:|
| 0.4.0, two runs | 84, 70 | 240, 260 | 98, 111 |
| Two objects (kept) | 12 | 268 | 83 |
| Seven objects from 36 MiB on, by `setstripe`, three runs | 36, 36, 36 | | |

Such writes stay inline, so they reach one primary, and further groups do not help. Seven objects would recover a third of the loss, and give
every rank's file of 36 to 260 MiB four times the objects. The loss ends at 260 MiB, so the width stays.

**Files of 2 MiB that two calls write.** With the group after the first MiB, each has 8 replicas instead of 2. Eight writers created 131, 169 and 156
files a second instead of 220, 199 and 175, and the servers used 15 ms of CPU time for each instead of 11.
