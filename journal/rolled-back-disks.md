# When every copy is on a rolled-back disk

**Conclusion.** A rolled-back replica counts if it has committed the generation that sealed its file, and no other member is left. The leader asks the disk
before it starts an epoch, and commits the loss only after every member has failed that test.

## Problem

Deleting `needs-flash` discards at most 2 s, but the disk then counted for no earlier epoch. On two servers that destroyed
[7 to 12 of 30 old files](bugs/lost_flash_of_two_servers_destroys_old_files.md). A rollback that no heartbeat revealed left a new file
[neither lost nor usable](bugs/discarded_new_file_hangs_calls.md). Both come from deciding the loss from the disks' counters, without a look at the replicas.

## Why the generation suffices

An object commits the generation of a seal after its last write, and refuses older writes from then on. So a history with that generation has every acknowledged write, however far
the disk went back. A file that was unsealed after the registration qualifies too, since the new process refuses the old epoch. Lost fills and later generation changes are repeated.
A running recode counts as a writer. This is the proof that a [restarted disk](old-state.md#a-rollback-within-one-heartbeat) already gave.

## Options

Only the first was built.

| Design | Result |
|---|---|
| The leader asks with `FindOutdatedReplicas` or `FindAbsentReplicas`, and then trusts only the replicas that passed | Chosen. It needs no new format, so it works before the finalization and with servers of 0.5.0. 30 of 30 files are intact. |
| Count a rolled-back disk as a restarted one | Wrong: two restarted disks fence a write set without any generation, and would serve old bytes. |
| A new kind of trust, judged by the fence | Needs the finalization. Each lost object would also get a new write set, which a returning disk would have to fence. |
| Bound the rollback by the disk's own word, such as a discarded marker | An older copy of the disk has the same marker. It also does not tell which replicas changed. |
| Use the proof while a reliable member is only down | More available, but that member has everything. Waiting changes no case that worked. |

The answers are in the leader's memory, and hold for one registration and one generation. The committed health stands until an answer refutes it, so a new leader reports the same files.

## What remains

A file that was open for writing, closed for under 5 s, or being recoded has no such generation. Its last heartbeat does not say which replicas it covered, so a replica without a change in
the lost interval looks like one that lost an acknowledged write. It stays damaged, because the alternative is old bytes. A proof would need a generation for each idle open file, or
each heartbeat's changed replicas in the metadata. Neither was built.

A closed file is damaged too if [a request unseals it before its servers are missed](bugs/request_during_outage_destroys_closed_file.md), or if the other member
fails between its heartbeat and [the activation of the next write set](bugs/rolled_back_survivor_hangs_reads.md).

## Checks

`no_rollback_of_all_disks_gives_old_bytes` rolls all disks back to points of a history with writes, seals, a truncate, a migration and a restripe, and accepts only the newest content or an error.
It fails if any generation counts as sufficient.
