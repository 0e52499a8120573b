# Scheduling a hard disk's reads

**Conclusion.** One scheduler for each disk sorts, merges and reads ahead in the log's order, and alternates with the log. A restart after the
drain went from 150 to about 700 MiB/s. **Its slowest read is 2.3 to 2.7 s, against a goal of 2.5,** a job that overwrites beside a drain keeps
58% of the disks' rate instead of 80%, and some random reads from a small file are slower than before.
[disk-scheduler.md](../docs/internals/disk-scheduler.md) has the rules. It replaces the windows of [hard-disk-reads.md](hard-disk-reads.md).

**Problem.** Read-ahead took 4 MiB of a shard, but only the part that was contiguous in the log, and nothing was sorted. A restart took 30,000
seeks for 8 GiB. The drain's reads queued before the flushes, so its sources were taken for slow, and their shards decoded from the busy disks.

The figures are from `bench/disks/run_cases.py`, with verified bytes, at a load average of 100 to 140 on 32 cores. They are single runs unless
several are listed, and not alternated. The log changed in the same hour, so the write rates do not isolate these changes.

## Steps

`drain-1m` with 8 GiB, on the FIFO model and XFS:

| Step | Writes (MiB/s) | Read by the drain (MiB) | Restart (MiB/s) | Its seeks | Its slowest read (s) |
|---|--:|--:|--:|--:|--:|
| Before, with 8 GiB of earlier data | 134 | 6,023 | 148 | 30,316 | 17.3 |
| Elevator, windows of the log, and turns | 482 | 4,680 | 695 | 2,122 | 5.1 |
| Reads wait without a thread; a sample of 8 reads | 634 | 741 | 787 | 1,729 | 2.3 |
| Loads count as write speed; stricter read-ahead; a newer log | 612, 581 | 829, 811 | 692, 708 | 1,968, 1,931 | 2.3, 2.7 |
| The same on ext4 | 581 | 790 | 741 | 2,011 | 2.4 |

A restart reads the parity too, since passing it costs less than a seek. So six disks allow 1,144 MiB/s, and seeks take another quarter.

| Other cases | Before | After |
|---|--:|--:|
| Restart of 4 GiB without a drain, FIFO | 247 | 977, 948, 841 |
| The same, reordering | 523 | 1,090, 1,027, 810 |
| 8 readers of 16 MiB | 386 (8 GiB) | 908 (4 GiB), 654 (2 GiB) |
| 47,008 B after a drain, 2 GiB | | 522 (ext4), 628 |
| Rebuild of a lost disk with 640 MiB | | 6.4 s, reading 4.3 GiB |
| `mirror verify` of 4 GiB, which shares the scrub's check of codewords | | 6.3 s, with one seek per 4 MiB |

## Wrong guesses

- **That 48 threads show the disk enough.** The other 290 waiting reads were invisible, so the scheduler read ahead while they aged.
- **That the sample of 32 slow reads is harmless.** Its unsorted second made a draining server slow for 11 s.
- **That a short sample ends that.** A source writes only references, and was again taken for slow once compaction and checkpoints ran on it. Its
  loads now count as work. A drain beside overwrites then read 2.6 GiB instead of 8.3.
- **That random reads are safe because the unit tests' were.** Those used a fresh history and 1 TiB. After a restart, old windows passed for a
  stream and were never charged again, and a read of 4 KiB counted as large because its range began at its checksums.

| Random reads per second, 2 s, cold file of 4 GiB; FIFO / reordering | 4 x 4 KiB | 256 x 4 KiB | 16 x 1 MiB |
|---|--:|--:|--:|
| Before | 241 / 352 | 325 / 1,764 | 154 / 293 |
| First version | 145 / 165 | 388 / 403 | 90 / 80 |
| With those three corrected | 270 / 334 | 681 / 1,525 | 130 / 98 |
| A seek counts as at most 2 MiB (reordering only) | 329 | 1,153 | 205 |

The last two columns are open: on the reordering model, both are about a third below their earlier rates.

## Overwrites beside a drain

With 9 GiB of earlier files and a checkpoint of 3 GiB, the drain ends after 18.5 s. The job wrote 589 MiB/s, where the six disks allow about 1,017
beside the copies, and its slowest write took 3.0 s. The destinations were busy, but wrote only about 170 MiB/s each. The restart afterwards got 467 MiB/s
with a read of 3.5 s: it read 1.7 times its bytes, beside reclamation.

That run had no `fsync` between the passes. With it, as in `drain-overwrite`, an earlier build got 191 MiB/s, and a write and an `fsync` took 14 s. The
likely cause is the kernel's exclusive inode lock: each of a mount's 128 calls of `fsync` waits for the writes before it, and holds back those after it.

**Not built:** storing copies in runs of their own, which a restart needs once the page cache no longer holds a window between its uses; sorting by
physical block numbers; and scheduling the index's reads.
