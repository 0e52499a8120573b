# A full target can always delete and start

**Decision.** Primaries refuse early, the reserve holds what is in flight, and a write that still does not fit waits beside the log.
[storage-format.md](../docs/internals/storage-format.md#space) has the thresholds.

## Problem

An independent tester (a model) filled a target's file system in three ways: [idle files](bugs/full_backup_stalls_target_until_restart.md),
[large writes to small disks](bugs/filling_small_disks_hangs_cluster.md) and [punches](bugs/punches_fill_reserve_of_full_target.md). Each time the log's only writer then waited
for space inside `write`, and the deletions behind it. Only the chosen options were built.

## Knowing that a backup is full

A write that has its version cannot fail any more, so only the primary can give `ENOSPC`.

| Option | Verdict |
|---|---|
| Ask the backup before an idle object's write | A round trip for each file of a checkpoint |
| A full target tells all its primaries | It does not know those of its unloaded replicas. |
| The heartbeat's reply lists the full targets | A new format, and nothing in a metadata outage |
| A server shares the acknowledgements among its primaries | Chosen. The excess is what each server has in flight, instead of a write for each object. An outdated "full" costs one probe. |

## A write that does not fit

Hundreds of servers can still exceed the reserve together, and another program can take it.

| Option | Verdict |
|---|---|
| Fail the write in the engine | The replica's state in memory is then ahead of its log, and each later record would have to fail too. |
| The backup drops the entry | An activation carries the same data, and needs the same rule. |
| Set the replica's changes aside | Chosen. It covers every source of data. The target counts as stalled, so the existing failover moves those replicas, and their deletion cancels the writes. |

The controller sent no deletion to a stalled target, so it now makes an exception for a full one. The floor applies to the file system only: beyond `capacity_bytes`,
a wait would be worse than the excess.

## Punches

| Option | Verdict |
|---|---|
| Every punch needs space | A program could not free space by punching. |
| Only one that frees no data | A punch across stripes would fail on the object that has a hole there. |
| A second threshold in the reserve | A backup's acknowledgement has one bit for its space. |
| An allowance for each full target | 4,096 punches take about 1 MiB for each server. Useful punches were expected to renew it, but [small ones do not](bugs/full_target_refuses_freeing_punch.md). |
| The allowance, and beyond it only punches that free data | Chosen. |

## Cost on the write path

16 writers on two mounts wrote one strided file to four servers on tmpfs, and another mount verified it. All shared four CPUs of a machine with a load above 100. The builds
alternated, and the difference is below the noise.

| Record | Before, MiB/s | After, MiB/s |
|---|---|---|
| 1 MiB | 257, 508, 516, 464 | 485, 510, 463, 418 |
| 47,008 bytes | 197, 127, 168, 155 | 122, 175, 208, 175 |

## The start

The reserved file was unlinked, so that its space was free for the next start. But the running target could use all of it, and another program could take it after the stop.
A second file has a name. A running target releases half of it at most.
