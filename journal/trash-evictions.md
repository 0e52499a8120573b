# Reasons for an eviction from the trash

**Decision.** Three reasons remain: the retention, a limit, and a shortage that the eviction ends. [The table of states](../docs/internals/trash.md#states) has what apply rechecks.

## Problem

Independent testers (models) lost removed files in seven ways. In five, the reason had ended or the eviction helped nothing. Two earlier fixes had each excluded one cause,
so the next cause was found. None of the rejected options below was built.

## Damage

| Option | Verdict |
|---|---|
| Evict once the targets are removed or replaced | An archive object in cold storage has no such event. |
| Keep the file and the alert | Removing a damaged file would no longer end an error, and `trash empty` takes other files too. |
| Keep the file, and omit it from `status` and `wait` | Chosen. The controller asks the namespace whether a damaged file is in the trash. |

## Shortages

| Option | Verdict |
|---|---|
| Pass a deficit for the pool | A repack lacked 31 MiB on one target that held no trash. A sum for the pool cannot show that. |
| Keep sums for each target | Each migration and repair of a removed file would have to update them. A move also has several possible destinations, and so no one deficit. |
| Plan the work again without the files | Chosen. No planner needs a rule for the trash, and the special case in each of them is gone. |

A search reads file records, so a check on the accounts alone first refuses work that can never fit. A write has no size. A minimal eviction would stall it for 3 s for each
file, so each further one frees twice as much.

The limit of a quarter of the free space still applies after the work has reserved its bytes. A restore that nearly fills its pool therefore leaves little trash.

## The metadata's disks

One user [filled them](bugs/removed_attributes_fill_metadata_disks.md) with the attributes of removed files.

| Option | Verdict |
|---|---|
| A resource for metadata bytes | It adds two rows to each removal. Weighting the entries needs no new row or format, and the disk's limit then also counts the files of 0.5.0. |
| A part of the disk's size | It fails on a disk that holds other data. |
| A shortage: evict what a fixed reserve lacks | Deleted rows free their space only at a later compaction. The deficit would persist and evict again, or exceed the trash and evict nothing. |
| A limit: a quarter of the free space | Chosen. It is the rule of the pools, and apply rechecks it like any limit. |

A replica with under 32 MiB free, or without an answer, sets no limit. That was expected to cover other programs, and [did not](bugs/brief_follower_disk_use_evicts_trash.md).
A fall of the free space now only stops the trash's growth, and shrinks it after an hour.

An eviction alone frees too little. The state's compaction moves a table down for free if it overlaps nothing, so new attributes pass the tombstones of the old ones, which stay
in the upper level. The library accepts no strategy of ours. So a replica estimates the large rows below tombstones, and rewrites its tree when they are half of it.

## The retention

| Option | Verdict |
|---|---|
| A replicated setting with a command | It would replace a documented key. |
| The maximum of the replicas that answer | The old leader is often the one that does not. |
| No expiry until all have answered | It needs no format, and applies before the finalization. A dead replica would stop all expiry. |
| The same, with the last complete answer stored | Chosen. |

## Directories

Queueing a directory again would keep nearly each for a second retention, because its files enter the trash 250 ms after it, and each level of a tree for one more. The
leader skips it instead, which also works before the finalization.

## A refused batch

A review feared that one refused file stops all deletions. A deletion checks no invariant, but the move into the trash does. The leader now splits a refused batch, and
tries the refused file again each minute. No command is known that produces such a file.

## Checks

A first version evicted one file too many after a restore: evicted bytes were no pending frees yet, so each eviction lowered the limit. They now count for 1 s.

The simulator finds each of the defects `use-own-retention`, `expire-non-empty-directory` and `evict-damaged-file`, in 16 s together. It does not notice a needless
eviction for a shortage once a disk has been full, so tests in virtual time cover those.

[A harness run](trash.md#times) had once lacked a file beside a drain and a killed server. One run of 90 s with four servers, kills, eight drains and restores undeleted all 21 files.
That does not identify the cause, but neither a drain without a destination nor damage can evict any more.
