# A journal on flash in front of hard disks

**Problem.** On the modelled disks, version 0.4.0 wrote 26 records of 8 KiB or 11 MiB per second from one writer, and 255 MiB/s from eight. Each write
waits for two flushes in sequence, and a flush that extends a file takes 33 ms.

## Options

The first three were weighed by reading the code, and not built.

| Option | Why not |
|---|---|
| Log segments on flash, moved by compaction | All data would pass through flash, be read again and be relocated in the index. A lost device loses its targets. |
| The index and the watermark on flash | Copy segments have no headers, so a lost device costs a rebuild of every disk of its server. No write waits for the index. |
| A journal of all file writes behind `Directory` and `File` | It must also order renames and deletions. Its flushes are no barriers on the disk, so without the flash the index may be torn, and again all disks are lost. |
| **A journal of the log's bytes, at the flush** | Chosen |

Under one nonce each position of the log is written once, and the index names the nonce and the first needed position. So the journal needs no
start pointer, no sequence number and no record of names. An old or foreign record is either ignored or identical to what it overwrites.

Checkpoints wait for a destage, and headers and the watermark carry the destaged counter. The disk alone is then what a power loss a second earlier would have left,
and the log's format and recovery are unchanged.

The label is written up to four times a second while metadata changes, so it lives on flash too. Its gain was not measured by itself.

**A start without the flash is refused.** An automatic rollback was the first plan. But after a power loss of the whole cluster, one mistake in
`/etc/fstab` on all servers would then discard confirmed writes from every copy, since a start changes the nonce. Deleting `needs-flash` is the operator's consent.

## Measurements

`bench/disks/run_cases.py --flash-mib 128`, with the flash on tmpfs. Each figure is one run, in MiB/s, and all bytes were verified. Compilers kept all cores of the
machine busy, except in part during the first column, so the figures are lower bounds. The first version lacks the read scheduler and the single commit for each destage.

| Case | Goal | First version, `fifo`, XFS | `fifo`, XFS | `reordering`, ext4 |
|---|--:|--:|--:|--:|
| 1 x 8 KiB, calls/s | 1,200 | 1,968 | 959, 944 | 839 |
| 1 x 1 MiB | 250 | 292 | 202, 206 | 204 |
| 8 x 16 MiB | 1,000 | 902 (8 GiB) | 765 (4 GiB), 800 (8 GiB) | 780 (4 GiB) |
| 512 x 47,008 B while two drain | 800 | | 662 (2 GiB), 596 (8 GiB) | |
| 512 x 1 MiB while two drain | 950 | 560 (3 GiB) | 724 (4 GiB); 537, 574 (8 GiB) | 562 (4 GiB) |

Without flash, the same build got 419 in the last row (4 GiB). With 8 GiB its slowest writes took 2.9 and 3.7 s. The disks were busy for about 60% of the time in those
runs, so something else limits them; the lack of CPU time was not ruled out. The first version, with 11 GiB of earlier files to move, got 142 and a write of 30 s. That case was not repeated.

Writing back all files of a destage before the first flush raised the bytes for each flush from 15 to 20 MiB (512 x 1 MiB), in builds that also differ otherwise.

**The bypass covers only a part of a saturating stream.** A flush bypasses the journal if its transfer takes half of the disk's flush interval, or if it does not fit.

| 512 x 1 MiB | Bytes of one server that bypassed the journal |
|---|--:|
| No drain | 11% |
| While two drain | 24% |
| No drain, disks of 80 MB/s that were busy for 76% of the time | 31% |

Records of 47,008 B and eight aggregators never bypassed it. Flash completes each small flush at once, so batches grow only while the journal is full.
The size rule gained no speed: 759 MiB/s with it, 805 without it, and 689 without flash (3 GiB). Staying on the disk once the journal has filled would save wear, but should give the
speed of the disks alone, because references then wait behind fragments in the one log. It was not built. Both together need large fragments outside the log.

## Wrong guesses

- The journal was released when the store was dropped. A server exits without dropping its stores, so a clean stop still needed the flash. The engine's tests
  passed; the first test with real processes found it.
- The flush stage took the disk's write turn, so a flush to flash would have waited for the reads' slice, and the destage took none. The turn now belongs to the destage.

## Checks

The engine's crash test cuts the power of the disk, the flash or both after every event of either. At each point it also loses the flash or rolls it back, and
requires an earlier state with a lower counter.

Eight planted bugs each made it fail: no flush of the journal; no flush of the segments; a checkpoint before the destage; headers with the confirmed counter;
overwriting records that are not destaged; replaying records before the checkpoint; a destage without the flush of new names; and a replay without a flush. The first two stay in the tests.

The harness with `--disk-images --flash-mib 8` found no violation in two runs of 130 and 50 s, with lost, rolled-back, stalled and failed flash, and power losses.

## Independent test

An independent tester (a model) ran servers on ext4 and XFS over modelled disks with a volatile write cache, and found three bugs.

| Trigger | Result | Fix |
|---|---|---|
| The disk returns to an older copy from the same start, and the journal has wrapped since | The replay wrote records behind a gap. Their headers proved that the gap was flushed, so the intact copy was "corrupt" for good. | Each record has the last destaged batch. A disk that lacks it gets no record. |
| The same, with no gap | The disk reached the current counter, with relocations to copy segments that it lacked. Checksums caught them, and the other copies repaired them. | The same |
| The flash directory is emptied while the server runs | Writes were confirmed from the unlinked journal without end. After a later power loss the targets did not open. | Each flush to flash checks that the files still have their names. |

A copy of the disk from after the journal's last known destage still gets the records. If compaction ran in that second, its copies are missing, which checksums detect
like any corruption. Verifying them in the replay was rejected: compaction copies corrupt blocks as corrupt, so that would drop confirmed batches.

With the flash of all copies lost at once, a write from 0.6 s before the power loss gave `EIO` and `DATA_DAMAGED`, and one from just before it was lost without notice.

## Damaged and older flash

That last result was a wrong answer for a *corrupt* device too: the replay skipped a bad record as if it were torn. Now each flush ends with a second flush of
two counters, which are stored twice. A start that they contradict is refused.

| State of the flash | Evidence |
|---|---|
| A confirmed record is corrupt, or the journal's end is lost | The log ends before the confirmed counter. |
| Both copies of the counters or of the label are corrupt | Their checksums. A corrupt label used to be ignored. |
| The whole device is from before a flush that the disk shows | The checkpoint, the watermark or a batch header exceeds the started counter. So a flush that bypasses the journal writes the counters too. |
| It is newer than the disk | A record names a destaged batch that the disk lacks. Such a disk used to start without the journal. |

| Option | Why not |
|---|---|
| Only later records name the confirmed counter | The last flush has no later record. |
| The counters share the records' flush | A torn write could leave them without the records, and would be refused as corruption. |
| Start as a rolled-back disk, and report the counter | The start changes the nonce, so if all copies do that, a repair of the flash can no longer bring the changes back. |

**No design detects the rest.** Let the flash return to its intact state of time T, while the disk shows no flush after T. The disk then differs from its state at T
only by unflushed writes, which a power loss at T may leave too. If no heartbeat and no other copy has anything from after T, the whole cluster is
in a state that a power loss at T produces, and there it must start and return the bytes of T. Only evidence on another device before each reply could separate
the two runs. On the disk, that is the flush which the flash exists to avoid, and that device could roll back too. It is the same limit as for the disks of all copies without flash.

The tests damage and zero each block of the journal, and use an older device. Without the check of the counters, both tests failed with missing changes.

## A full journal

A flush that waited for a destage held back the references too, so writers collected at that disk while the others were idle. Now large changes wait in the
queue instead, and a destage starts at twice the cost of an append. 512 x 1 MiB with a drain and 6 GiB gave 771 MiB/s in one run. A test then showed that the
first 2 MiB of the queue are unsorted, so small changes still waited. With a sorted queue, one run gave 823. The earlier design gave 682 with 8 GiB, on the model with
page faults, so those figures do not isolate the change. `reordering` with ext4 gave 671. Saturating streams still pass through the flash.
