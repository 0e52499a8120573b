# Direct writes

**Conclusion.** A saturated target writes with `O_DIRECT`, chosen for each segment. That raised a 14 GiB checkpoint on one
disk from 502 to 604 MiB/s, and coded writes on 12 machines from 1,553 to 1,840 in single runs. The read-back is slower,
because it no longer finds the data in memory. With two copies, the goals for the tail and for overwrites during a drain
stayed missed.

**Problem.** In runs of 15 s or more on disk, 1 MiB records were slower than in Ceph ([main-job.md](main-job.md#runs-of-at-least-15-s)).

All figures are MiB/s on a 32-vCPU virtual machine with Linux 6.18 and ext4 without a journal on one virtio disk. Builds are
without LTO, and other jobs were suspended. The disk's speed varies by 30% between minutes, so compare only neighbouring runs.

## Profile

The disk's counters during a 12 GiB `drain-growing`, with buffered writes:

| Counter | Value |
|---|---|
| Utilization, and requests in the queue | 98 to 99%, 15 to 19 |
| Bytes written per application byte | 2.28, of which 2 are the copies and 0.125 the data that was on the drained servers |
| Bytes read before the read-back | None |
| Flushes | 90 to 226 per second, one for each 11 MiB |
| Idle CPUs | 83% |
| The disk's rate | 1,167 to 1,516 for 12 s, then up to 2,565 |

So neither write amplification, flushes, queue depth nor the CPU was the limit. The disk was busy and slow. A C loop that
writes 64 MiB files in pieces of 2 MiB, with a flush every 8 MiB, shows what its speed depends on (2 to 9 s each):

| Writes, 8 threads unless stated | Rate |
|---|--:|
| Direct, from pages of 4 KiB | 1,127 (fio: 1,399 and 1,508) |
| Direct, from huge pages | 2,076 to 2,094 |
| The same with `fallocate` | 2,049, 2,423 and 3,168 |
| … from 1, 2 and 24 threads | 2,217, 2,034, 2,429 |
| … in pieces of 256 KiB and 8 MiB | 2,305, 2,135 |
| Buffered, evicted after each file | 1,657, 1,822 and 2,032 (fio, not evicted: 1,322) |

The disk serves one request at a time, and it is twice as fast with contiguous memory. Depth gains nothing, so io_uring cannot
either. The page cache supplies large folios only while memory is not fragmented, and must first
[fault them in](storage-engine.md#sustained-writes-the-page-cache-was-the-limit).

**New blocks are a second limit, which no file system can avoid.** The direct loop, which touches no new memory, fell from 2,100
to 500 after 24 GiB in one run, and from 3,200 to 933 after 50 GiB in the next. Overwrites then still reached 2,720. On a second
machine, fio's 28 GiB averaged 895 to 1,160. We suspect the host's cache. Ceph slows in the same way: in a 16 GiB `drain-growing`
the disk fell from 2,199 to 450. A run's rate therefore depends on its size, and only equal sizes compare. The earlier
comparison of 14 GiB with Ceph's 9 did not.

## Decision

The buffers below were not huge pages [until much later](coded-path.md#cpu-time-of-a-read).

A segment is written directly if the mean flush of the previous one covered 2 MiB. The write stage copies into huge pages in
place of the page cache, and the flush stage writes them with one call, so the pipeline is unchanged. One writer, and the 64 of
`drain-small`, stay buffered and are read back from memory. The choice is per segment because a buffered and a direct write to
one large folio must not run concurrently. 

| `drain-growing` | Buffered | Direct | Read back, buffered | Direct |
|---|--:|--:|--:|--:|
| 12 GiB, fast disk, single runs | 718, 887 | 990 | 4,161, 4,211 | 3,428 |
| … p99 / median, and slowest write (s) | 3.5 and 2.6; 2.8 and 1.6 | 2.1 and 1.3 | | |
| 14 GiB, second machine, three alternating runs | 502 (400–517) | 604 (532–634) | 3,328 (3,164–3,454) | 2,774 (2,636–3,040) |

Half of fio's rate on 28 GiB was 484 (448–580) in those rounds, and fio read at 3,400 (3,109–3,530). The cost is the read-back,
which no longer finds 1 GiB per target in memory; `server.write_cache_bytes` restores that.

## Overwrites during a drain

An 8 GiB `drain` reached 797 buffered, and 945 and 832 direct, against 1,413 without a drain. On the second machine it
reached 375 (335–457) and 383 (383–459), against 649 (253–673). So **the writers keep about 60%, not 75%**:

- They cause 2.75 bytes of I/O per byte instead of 2, which allows 73%. The third copy alone allows 80%.
- The destinations need 4 GiB of new blocks, while plain overwrites reuse segments. The disk was slow in the last seconds of each drain.

With no guarantee for the copy, the count fell only to about 2.66, so we kept 0.1. The drain lasts one pass of the writers, whose
forwarded writes do most of it. Dropping the source from the write set would save the third copy, but a failure of the
remaining replica would then block reads until the copy ends. We did not build that.

## Slow writes

Once the disk is slow, 512 MiB in flight take over 2 s even without a drain, while the median comes from the fast start. So
**both tail goals are missed** in runs that reach that state. Two things made it worse:

- A write that waited for over 4 s expired, and its retry waited through the queue again. It now goes first. In a test where a
  fair queue takes 9.6 s, the slowest write fell from 21 s to under 12.
- The copy's guarantee of 4 bytes per byte of growth takes half of a slow disk, by calculation. It now falls with the disk's latency.

| 16 GiB `drain-growing`, second machine, three alternating runs | Rate | p99 (s) | Slowest (s) | Drain (s) |
|---|--:|--:|--:|--:|
| Before both | 515 (369–555) | 5.1 (4.6–8.6) | 11.7 (9.0–13.7) | 21 (20–38) |
| After | 455 (441–530) | 6.3 (6.3–6.8) | 8.9 (8.8–10.6) | 28 (19–30) |

These ranges overlap, and we did not measure the two changes separately. In four of the six runs, a target was wrongly failed
over as a slow disk, at 8 to 18 MB/s against a median of 37 to 80. No disk is now suspect while half of its pool is backlogged.
With that rule, none of six more runs had a failover. They also show the second change by itself:

| 14 GiB, three alternating runs | Rate | p99 (s) | Slowest (s) | Drain (s) |
|---|--:|--:|--:|--:|
| A fixed guarantee of 4 | 459 (459–519) | 7.9 (6.8–9.4) | 11.4 (9.4–15.8) | 24 (20–24) |
| Falling with the latency (chosen) | 491 (423–506) | 6.3 (6.2–6.7) | 8.2 (7.6–9.2) | 22 (22–25) |

Both are worse than the direct runs under [Decision](#decision), which had 604, a p99 of 4.0 to 4.2 s, slowest writes of 5.7 to 7.7 s
and drains of 9 to 16 s. Those ran on another instance of that machine, and before rows of stripe units started at a pseudorandom object. We suspect
that writers, which that older layout kept on one object each, now collect at the slowest one. The next section isolates that.

## Rotated rows

Three alternating runs of a 14 GiB `drain-growing`, with release builds that differ only in the rotation:

| | Rate | p99 (s) | Slowest (s) | Drain (s) |
|---|--:|--:|--:|--:|
| Rotated rows (chosen) | 567, 667, 528 | 2.5, 1.9, 3.8 | 3.2, 2.9, 5.4 | 6.9, 5.8, 8.2 |
| Every row starts at object 0 | 849, 624, 614 | 1.2, 2.0, 1.8 | 1.4, 2.5, 2.5 | 6.2, 7.3, 7.9 |

So the rotation costs this case about 10% of its rate, within the noise, and it lengthens the tail. The case's stride is a multiple of a row.
Without the rotation each writer stays on one object, which caps that object's queue at an eighth of the bytes in flight. With it, writers
can collect at the slowest object, as they would with any other stride. The same coincidence costs `segmented` 30% without the rotation
([write-path.md](write-path.md#three-changes-to-the-main-job)), because all its writers then share one object. We kept the layout whose behaviour does not
depend on the stride. A limit on each client's bytes in flight per object would only move the queue, so we did not build one.

## Reads

| Read-back of 8 GiB after overwrites | Rate | Disk bytes per byte |
|---|--:|--:|
| Before (one run) | 1,560 | 1.32 |
| After (second machine, three runs) | 2,561 (2,379–2,606) | 1.15 to 1.18 |

Two changes were measured together. A target without writes counted as idle, and so compacted and discarded segments beside
the readers; reads now count too. And the first four streams of a client took its whole read-ahead budget, and each read 32 MiB
past its end; streams now share it equally. After a drain the rate is still about 1,720, beside the discards of the drained servers.

## A full target

One store of 3 GiB at 85%, with uniform overwrites of 1 MiB and 128 MiB of cache. One run each of the first pass:

| Variant | Rate | Slowest write (ms) |
|---|--:|--:|
| Buffered | 113 | 281 |
| Direct log | 149 | 250 |
| … and compaction reads large blobs directly (chosen) | 220 | 147 |
| … and writes its copies directly | 171 | 232 |

Over five passes on a buffered store of 2 GiB, the rates were 273, 141, 158, 206 and 185, with 5.0 to 5.9 bytes of I/O per byte and a constant
145 MiB of memory. Compaction reads and writes in turn on one thread, so the disk is only 61% busy. A store of 16 GiB at 85%
opened in 100 ms and 5 MiB after its process had exited without a checkpoint.

## Servers that lack CPU time

Coded writes moved the limit on 12 storage machines of 2 cores to their CPUs. The log's thread took 24% of them, mostly to allocate, zero and
write back the page cache. The rule above never applied: flushes there take under a millisecond and cover far less than 2 MiB, and the targets
had 8 GiB. Single runs of 512 writers of 1 MiB, in MiB/s:

| Change, each by itself | Rate |
|---|--:|
| None | 1,553 |
| One data connection to each server, instead of four | 1,503 |
| A send window of 100 ms instead of 500 | 1,486 |
| Direct writes | 1,840 |
| Direct writes and one connection | 1,975 |

A segment is now direct also if large writes shared the flushes of the previous one, which one writer never causes. The space account
counts the buffered bytes, so small targets need no exception.

**Wrong guess.** The first series stayed at 1,090 to 1,220 on either file system. One client machine's link carried 140 to 195 MiB/s with any
thread count or congestion control, and no more under the minimal program. Each machine writes an equal share, so the job waited for it.
We replaced the two slowest client machines.
