# The log on hard disks

**Conclusion.** Each target measures its disk at a start. Flushes and the write window grow until their fixed cost is 15% of the disk's time,
every queued change joins the next flush, and small flushes overwrite zeros or dead segments. The format is unchanged.

**Problem.** On eight [modelled disks](../bench/disks/README.md) (8 ms for a seek or a flush, 250 MB/s), 512 writers of 1 MiB got a quarter of the disks' rate.
No real disk was measured. Unless stated, figures are MiB/s of single runs on the `fifo` model with XFS, beside other load, and without LTO.

## What a flush costs

Milliseconds for one direct write and its `fdatasync`, on the `fifo` and the `reordering` model:

| | 8 KiB | 1 MiB | 8 MiB | 32 MiB |
|---|--:|--:|--:|--:|
| XFS, append | 32, 30 | 38, 35 | 70, 68 | 169, 171 |
| ext4, append | 34, 36 | 38, 42 | 67, 76 | 175, 181 |
| XFS, overwrite | 8, 9 | 14, 11 | 43, 45 | 148, 146 |
| ext4, overwrite | 11, 8 | 13, 12 | 51, 46 | 147, 152 |
| Raw device | 9, 8 | 14, 12 | 48, 49 | 145, 148 |

An append seeks to the data, flushes, seeks to the file system's journal, and flushes again. **A raw device is as fast as an overwrite.** So it would gain only
on a disk's first fill: 14% with flushes of 32 MiB, and the cost of the zeros with small ones. It needs an allocator, a place for the index, and a conversion of
every target. We kept the file system.

## Counts by cause

We logged the model's requests, and mapped them to files with `xfs_bmap`. Seeks and flushes of one disk:

| Cause | Before: 2 GiB with a drain, 9 s | After step 1: 2 GiB, 2.6 s | After step 2: 8 GiB with a drain, 15 s |
|---|--:|--:|--:|
| All | 383, 353 | 62, 58 | 368, 194 |
| Segments | | 28, 25 | 101, 80 |
| The file system's journal | | 26, 27 | 91, 95 |
| Label | | 7, 5 | 16, 12 |
| Index | | 0, 0 | 8, 2 |
| Probe | | 1, 1 | 3, 0 |
| Reads of the drain | | | 149, 5 |

## Step 1: large flushes

Four limits kept the flushes at about 3 MiB. We removed them together, which raised 2 GiB of 512 writers from 297 to 781.

- The window's target of 100 ms covered two flushes, and so left 18 ms for the data of each. It is now twice the flush interval: the append latency / 0.15, at most 250 ms.
- A flush covered at most 64 batches, and each arrival during a flush made one. Early batches now grow geometrically.
- A change under 32 KiB was not written during a flush, and the next flush started before it. So a reference could wait for two further flushes. A slow flush now first gathers the queue.
- A flush that spanned two segments committed the journal twice. It now writes both first.

A closed loop does not fill each flush. A write is in flight for about 3.5 flushes, because it waits for the slowest of five disks and then of two. So 80 MiB for each disk
gave flushes of 17 MiB on average, often a large and a small one in turn. Only more bytes in flight, or an overwrite, lowers that overhead.

The costs come from a scratch file. The log's own flushes mix the fixed cost with the transfer, say nothing before the first burst, and are hidden by a flash journal.

## Step 2: overwrites

| Case | Step 1 | Step 2 |
|---|--:|--:|
| One writer of 8 KiB, calls/s (before step 1: 25) | | 90 |
| One writer of 1 MiB (before step 1: 12.5) | | 30 |
| 8 writers of 16 MiB (before step 1: 243) | 256 | 300 |

- **Zeros** cost as much as the data that replaces them, so they pay below about 4 MiB for each flush. They go to a spare file, which joins the pool once it is a whole segment.
  Zeros ahead of the head would save two seeks, but they race with the write stage and end at the segment's end. We did not build that.
- **All targets prewrite at the same multiples of 0.5 s** of the wall clock. A write needs seven disks, so by calculation independent stalls would add up. Label writes are aligned too.
  Clocks that disagree cost only that gain.
- **Dead segments** stay on a dedicated disk until the log overwrites them, so only a disk's first fill needs zeros.
- A label whose change is within one sector takes one flush instead of two.

## What limits each case

| Case | Result | Limit |
|---|--:|---|
| 512 x 1 MiB with a drain, 8 GiB | 399 and 700, and before the last change 512 and 637; 529 on `reordering` with ext4 | About a third of the busy time goes to flushes and seeks. The run of 399 shared the machine with a load average of 300, and had a write of 3.0 s. The run of 512 also read 2.9 GiB for the drain, and the others 0.7 and 0.8. |
| 512 x 47,008 B with a drain, 8 GiB | 170 | Without the drain, the median call took 80 ms, or over six flushes of 0.7 MiB. The zeros took a third of the time. |
| 8 x 16 MiB | 288 and 300 | A call is two sequential requests, each with several flushes of about 2 MiB. The zeros double the bytes. |
| One writer of 1 MiB | 25 to 30; 34 on `reordering` with ext4 | The median call is two flushes, 23 ms, which allows 43. The rest is zeros, labels and a slow first second. |
| One writer of 8 KiB, calls/s | 49 to 90; 91 on `reordering` with ext4 | One flush, 10 ms |

These are first fills. We did not measure a hard disk that overwrites dead segments, which needs no zeros.

## Failures

- The first reserve followed the previous period's bytes. A period with zeros has fewer, so each target wrote 60 MB in every other period, out of phase with the others. It now follows a decaying maximum.
- A burst starts with small flushes, while the clients' windows grow. They caused 54 MB of zeros just before the first large one. Checking the backlog did not prevent that,
  because the clients held it. Zeros now need three such periods in a row, and no waiting reads: the source of a drain had written 90 MB of them.
- A retained dead segment that compaction had emptied kept reclamation waiting for a checkpoint forever. The new tests hung, which found it.
- The first calibration showed 325 MB/s, because one sample needed no seek.
- We expected the watermark and the index to matter. The label did: any change of the metadata rewrites it on all disks within 0.25 s.

## Step 3: joining a running flush

**It saves a quarter of the flushes, but the rate with many writers rose by no more than the noise.** Each figure is one run on `fifo` and XFS, at a load average of 100 to 200.
The measured builds also started a disk's write window at its maximum, which was not kept.

| Case | Before | After |
|---|--:|--:|
| 512 x 1 MiB with a drain, 6 GiB; its flushes | 663; 1,524 | 689, 684; 1,116, 1,173 |
| The same with 8 GiB | 681 (earlier model) | 693 |
| 512 x 47,008 B with a drain, 2 GiB, side by side | 168 | 156 |
| One writer of 8 KiB, calls/s, side by side: zeros after an append, and no flush for commits alone | 67 | 79 |
| One writer of 1 MiB, side by side | 24 | 25 |

| Tried, and not kept | Result |
|---|---|
| No link windows | 683 against 689 |
| No prewritten segments | 8 x 16 MiB: 332 against 316, with half of the bytes. 47,008 B: 136 against 158, on a machine without idle CPUs. |
| A client's batch leaves at 1 MiB or 512 KiB, and not at half of its running bytes | 47,008 B without a drain: 206 and 211 against 191. Its cost on tmpfs is not measured yet. |
| Waiting 1 to 2 ms for more changes | No clear difference |

- **Wrong guess:** an event simulation predicted 350 for small records and 725 for 8 x 16 MiB without prewriting. It relied on all disks alternating between
  fragments and references. In the real runs nearly every flush had a fragment, and so appended.
- **The model lost time by itself.** A tenth or more of the first accesses to a huge page took the virtual machine over 4 ms, and traces showed a gap every 2 MiB.
  With populated memory, the disks' busy share in the main job rose from 64 to 83%.
- **The main job's last 1.2 to 1.4 s** are a sequence of `fsync` calls. By the kernel's locking, each waits for its mount's running writes and holds back the others.
- **The limit of small records on a first fill, by calculation.** 512 calls are 23 MiB. On six disks their fragments take 20 ms, their zeros 20 ms, and two flushes 16 ms.
  That allows 410 MiB/s without any CPU time, imbalance or seek, and 385 with the zeros' own commits. Appends allow 273. So 400 needs written blocks or a raw device.
- **8 x 16 MiB:** a call from an unaligned buffer was three sequential requests at a limit of 8 MiB. We did not measure larger requests.

## On an idle machine

Three alternating runs of 8 GiB, with the same model for both builds, as medians in MiB/s. `a01062f2` has the joined flushes, the second flush of the flash,
requests of 16 MiB and the new widths, so these runs do not separate them.

| Case | Disks alone: `8e4ad8fc`, `a01062f2` | With flash: `8e4ad8fc`, `a01062f2` |
|---|--:|--:|
| 512 x 1 MiB with a drain | 717, 718 | 767, 783 |
| 512 x 47,008 B with a drain | 194, 185 | 724, 691 |
| Its read, and the slowest call of that | 528 and 1.3 s, 434 and 3.5 s | 608 and 1.6 s, 578 and 2.1 s |
| 8 x 16 MiB | 346, 369 | 1,066, 1,122 |
| One writer of 1 MiB | 28, 31 | 252, 226 |
| One writer of 8 KiB, calls/s | 94, 94 | 1,094, 904 |

- The gain from 67 to 79 calls a second on a loaded machine is absent here. The joined flushes show a gain only for one writer of 1 MiB.
- Small records on disks alone are written 5% and read 18% slower, outside the ranges of the runs. The cause is not isolated.
- One writer on flash loses 10 to 17%, probably to the second flush that detects a corrupt journal.
- On tmpfs, `8e4ad8fc` gave 3,257 for `drain-mpi`, 1,831 for `drain-small-wide`, 2,339 for `drain-file-per-rank` and 337 for `single`. The ranges of both builds overlap.

## Crash tests with a sorted queue

The crash tests first turned the sorting off, because their model applied changes in the order of submission. An independent tester (a model) removed that switch.

| Option | Result |
|---|---|
| Accept any prefix for each replica | Not built. It would accept a log that skips a batch of one replica. |
| **Apply changes to the model in the order of completion** | Recovery must still give a prefix of one order. A separate assertion checks that this order keeps each replica's. |

Each completion is now an acknowledgement, where only the end of a round was. Three planted bugs each failed the case with a long queue:
a queue that sorts one replica's changes by size, groups that reverse them, and a flush that covers only its first batch.
