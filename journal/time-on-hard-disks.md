# Where the time goes on hard disks

**Conclusion.** The disks are busy for nearly 90% of the main job, and it has no long tail. Records of 1 MiB are within 1.6 times the limit. Records of 47,008 bytes
are 5.9 times from it, because each disk flushes about six times during one call, and a first fill writes each byte twice. No option below removed either cause.
One fix gives eight aggregators 45% more.

All runs use eight [modelled disks](../bench/disks/README.md) (`fifo`, XFS) on an otherwise idle machine with 32 vCPUs, which two to six clusters shared. Rates are MiB/s.

## The table

512 ranks write 8 GiB while two servers drain. Each column is the median run of three. The times of the disks come from the model's traces.

**The limit** is 7.2 s, or 1,144 MiB/s: with parity, 10,240 MiB must end on six disks of 250 MB/s.

| | 1 MiB | 1 MiB, with flash | 47,008 B | 47,008 B, second fill |
|---|--:|--:|--:|--:|
| Rate | 704 | 807 | 194 | 269 |
| Time (s), and its ratio to the limit | 11.6; 1.6 | 10.1; 1.4 | 42.2; 5.9 | 30.4; 4.2 |
| 50%, 90% and all of the ranks have written (s) | 11.1, 11.5, 11.6 | | 42.0, 42.1, 42.2 | |
| ... and have returned from `fsync` (s) | 11.5, 11.6, 11.6 | | 42.2, 42.2, 42.2 | |
| A call: median, 99th percentile (ms) | 671, 1,275 | 621, 1,711 | 84, 394 | 78, 285 |
| The drain (s) | 5.2 | 3.0 | 8.6 | 5.3 |
| **The six remaining disks, in % of the time** | | | | |
| Transfer of the job's fragments, with the drain's copies | 61 | 70 | 17 | 24 |
| Transfer of zeros, references and the index | 1 | 1 | 18 | 1 |
| Seeks | 13 | 11 | 13 | 6 |
| Flushes | 12 | 7 | 42 | 55 |
| Idle | 12 | 10 | 10 | 14 |
| Bytes written for each byte of the job; 1.25 are needed | 1.27 | 1.27 | 2.54 | 1.34 |
| Flushes of the device; an append takes two | 1,038 | 570 | 13,278 | 12,513 |
| MiB for each of them | 10.0 | 18.2 | 1.6 | 0.9 |
| **The two draining disks** | | | | |
| MiB read by the copy | 761 | | 635 | |
| Idle, in % of the time | 39 | | 66 | |

Up to the time at which 90% of the ranks have written, the shares differ by one point at most. The second fill follows the case `deleted-file`.

- **Nobody is last.** The ranks from 90% to the last take 1% of the time. With 1 MiB, the rate halves in the last second, in which each `fsync` [waits for its mount's writes](bugs/fsync_convoy_stalls_writes.md).
- **The drain's copy** is 7% of the bytes of the six disks, and the limit includes it. Its side effects cost more. Each change of the metadata rewrites the labels, with two seeks and a flush,
  four times a second. With small records, seeks rise from 8 to 30% of the time for about 8 s, probably because the copies end the prewriting.
- **The start.** With 1 MiB, the disks transfer for 20% of the first 0.5 s and 50% of the next, while the link windows grow from 2 MiB. Later it is 70 to 75%.
- **A small call** waits for the running flush and its own, on the slowest of five disks and then of two. That is 3.5 flushes by calculation, and the wait for its batch adds more.
  All calls also stall during the zeros, for 130 to 220 ms of each 500.

## Options

Unless a range is given, each figure is one run. Equal runs differed by up to 5%.

| 47,008 B | Size | With it | Without it | Result |
|---|--:|--:|--:|---|
| A client's batch leaves at 1 MiB | 2 GiB | 180 | 180 | The median call fell from 84 to 75 ms, and the mean stayed. On tmpfs: 1,757 and 1,850 against 1,777 and 1,771. |
| ... at 512 KiB | 2, 4 GiB | 184, 187 | 180, 180 | Not kept: the 4 GiB were read back at 517 against 649. On tmpfs: 1,792 and 1,850. |
| ... and no link windows | 2 GiB | 171 | 180 | |
| **Amounts of zeros that follow the mean of four periods** | 8 GiB | 194 (191–196) | 191 (188–193) | Kept: the 99th percentile fell from 428–461 to 386–411 ms, and the disks wrote 5% less. These runs include the fix below. |
| ... and checkpoints of the index at multiples of 5 s | 4 GiB | 189 | 180 | The alignment was not kept, and not measured alone. |
| ... and batches of 512 KiB | 4, 8 GiB | 198, 204 | 180, 188 | Read back at 551 and 462, against 649 and 428 |
| Zeros each second, with batches of 1 MiB | 2 GiB | 156 | 180 | |
| No zeros, with batches of 512 KiB | 4 GiB | 165 | 187 | Seeks and flushes take 76% of the time. |
| All disks flush at multiples of 20 or 25 ms, with batches of 512 KiB | 4 GiB | 189, 174 | 187 | A quarter fewer flushes became idle time. |
| Two whole copies without zeros, in one durable step | 4 GiB | 227 | 180 | It stores 60% more, and was read back at 381. |

| 1 MiB, 8 GiB; 701 to 739 without a change | Rate |
|---|--:|
| No link windows | 725 |
| The client's and the disk's windows start large | 722 |
| Both | 744 |
| An append waits 4 ms for more changes | 731 |
| A flush interval of 145 ms instead of 213 | 728 |
| No label writes, which is unsafe and only gives their cost | 762 |
| With flash: a destage starts at 4 or 6 times an append's cost instead of 2; 786 to 812 without | 745, 791 |

**Eight aggregators of 16 MiB: 519 (512–525) against 359 (330–387).** Their disks were idle for a third of the time. Each flush had counted as an append that zeros would save, but
many were flushes of references, which overwrite the zeros after an append anyway. So some disks prewrote and others did not, and a call waited for both kinds.
With 3 GiB, zeros on all disks gave 380, zeros on none 474, and the old rule 374. Now a flush counts by the share of such flushes that would append, and zeros cost 2.2 times their transfer
instead of 1.5. That factor is an estimate from two points: zeros gain 13% at about 1.8 MiB for each append, and lose 20% at about 5 MiB.

## One small call

512 x 47,008 B, 2 GiB, with the drain, from timers in a build that was not kept. The rate was 168 to 177, and the median call 86 to 92 ms.

| Part of a call | Mean (ms) | Median |
|---|--:|--:|
| The wait for its batch | 25 to 27 | |
| The fragments, on the slowest of five disks | 57 to 59 | 33 to 34 |
| The reference, on the slower of two | 45 to 48 | 24 to 26 |

The medians are the running flush and the call's own, twice. The means add the zeros, and two phases at about half the rate: the first 1.5 s, before any zeros, and the drain.

| Option, three runs each | MiB/s | Wait for the batch (ms) |
|---|--:|--:|
| None | 170, 177, 168 | 26 |
| A batch leaves at 1 MiB | 167, 167, 164 | 10 |
| Zeros cost 1.5 times their transfer instead of 2.2 | 175, 180, 175 | 25 |
| A disk keeps its zeros through up to six heavy periods | 176, 176, 159 | 26 |
| Both rules for zeros | 179, 172, 161 | 25 |
| ... and batches of 1 MiB; of 512 KiB | 182, 175, 165; 177, 179, 169 | 9; 5 |
| The reference follows in the background, which is unsafe | 182, 174, 175 | 28 |
| ... with batches of 1 MiB, and zeros that cost 1.0 and are kept | 205, 209, 191 | 10 |

The third run of each had a busy host. None was kept: the safe ones are within the 5% by which equal runs differ.

- **The batcher's rule is not the cause.** Its wait is a fifth of the call, but the time that a shorter one saves goes to longer flushes. The wait also lets the slowest ranks go first. Without it, traces on a loaded machine
  ran 10 to 20% faster in the middle, and lost that in a tail of 2 s.
- **One durable step gains little, because the fragments then take 70 ms instead of 34.** In a trace on a loaded machine, larger flushes made one disk drop its zeros. Its appends then collected still
  larger flushes, so it did not return to them, and most batches waited for it.
- **350 is out of reach on a first fill.** Zeros and data then take 61% of the disks' time, so a call could last at most 3.2 flushes without any seek, drain or CPU time. Even the unsafe row is 40% short of it.

## Wrong guesses

- The earlier gain of batches of 1 MiB, 206 against 191, was from a loaded machine. It does not exist on an idle one.
- By calculation, flushes at common times would make a call take two instead of 3.5, for about 280. The median call stayed at 73 ms. We did not trace which flushes the calls missed.
- One set of runs had a busy host, for which up to 7 virtual CPUs waited on average. It gave 114 to 173 for small records, and is discarded.

## What stands in the way

| Case | Obstacle | Measurement |
|---|---|---|
| 47,008 B, first fill | A file system makes new blocks durable with a journal commit, or with zeros written before. A raw device would need neither. | The second fill, which behaves like one, gives 269 against 194. |
| 47,008 B, any fill | Only 23 MiB are in flight, and they pass two durable steps in sequence. 400 needs a call of 57 ms, of which the transfer takes 20. A reference [beside its fragments](#one-small-call) is not enough; one on flash is. | Flushes take 55% of a second fill. Flash gives 691. |
| 1 MiB | Each append costs 32 ms, and 512 MiB in flight give it 20 MiB on average. Labels cost about 5%, and the start and the end about as much each. | Seeks and flushes take 25%. A second fill gives 767. |
| 1 MiB with flash | Destages append too, and on XFS most segments that pass the page cache start after a gap. | Seeks and flushes take 18%. |
| 8 x 16 MiB | An unaligned buffer has 4,097 pages, and the FUSE library negotiates at most 4,096. So the last 16 bytes are a third durable step. | The median call is 235 ms, for 84 ms of transfer. A second fill gives 614. |
| One writer of 1 MiB | Two flushes in sequence take 23 ms, which allows 43. | A second fill gives 39, and the first 30. |
