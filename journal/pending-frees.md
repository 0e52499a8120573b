# Pending frees are counted in bytes

**Decision.** A call that lacks space or quota waits only if the bytes that are about to be freed cover its deficit. The leader keeps
that account in memory, and asks clients for their closes instead of waiting for them.

## Problem

The leader knew that something had been deleted recently, but not how much. Three intervals stood in for the size: 0.6 s after a replica's
deletion, 3 s after an unlink with a pause until 6 s, and 3 s without waits after a rename's timeout. Each was too long for small files,
which stalled writes, and too short for large ones, which gave a false `ENOSPC` or `EDQUOT`.

## Design

| Stage | Its bytes come from | It ends |
|---|---|---|
| Unlinked file | The record, or for an unsealed file its objects. They are read only for a refusal or the deletion. | At the deletion |
| Retired replicas | That figure, or a copy's releasable reservation | When the target has deleted them |
| Truncated data | The file's bytes less its new size, which is a lower bound for a sparse file | Like retired replicas |
| Deleted replicas | The same | After three heartbeats of that server |

An open, unlinked file counts unless the leader has confirmed that it stays open. For that it answers the holders' renewals at once.
The renewal that acknowledges such an answer was built after the question, so it has every earlier close.

## Options

| Option | Result |
|---|---|
| A size in each orphan and retired replica | Not built. It changes two stored formats, and an unsealed file has no size to store. The account in memory also works before an upgrade is finalized. |
| Requests carry their client's unreported closes | Not built. It needs new requests, and misses the closes of other clients. The confirmation works with old mounts too. |
| An open, unlinked file always counts | What quotas did. Each refusal beside a temporary file took 4 s: 12.2 s for an unlock with three dirty pages, against 2.3 s now. |
| It never counts | Not built. A write that runs while a program unlinks and then closes a file would fail, which two tests forbid. |

## What remains of time

- An open file counts for 2 s after its own unlink. That interval belongs to the file, so it neither hides another unlink nor grows with them.
- A confirmation begins after 0.1 s, because the kernel sends `RELEASE` after `close` has returned.

## What an independent tester (a model) found

| A write in a full pool, just after | Result | Change |
|---|---|---|
| A truncate of 24 MiB | `ENOSPC` after 0.02 s in 1 of 2 runs, and in 2 of 2 with 0.4.0 | A truncate adds its bytes. It measures an unsealed file only while a pool is nearly full. |
| An unlink and a leader change | No failure on tmpfs. In virtual time, `ENOSPC` after 0.6 s if each change of a disk takes 0.7 s. | A new leader takes the retired replicas that it finds to cover any deficit. |
| `mirror split` | No failure in 2 runs on real processes, nor in 24 in virtual time | None |
| The close of an unlinked file, under a quota | No failure in 32 runs, half of them beside 30 busy processes on 3 CPUs | None |

On such slow disks, a write still gets `ENOSPC` after its 4 s if the leader changes before the file's deletion.
A new leader deletes no orphan for 3 s, so that a client can report a grant of its predecessor. `a_write_waits_for_a_file_that_was_unlinked_just_before_a_leader_change`
gets `ENOSPC` if each change of a disk takes 0.7 s, and not at 0.3 s. A build without that wait passed at 0.7 s too. It was not kept: a reassertion ends the retention
of a session's listed files, so that build can delete a file whose grant is in flight. A safe version must retain them for those 3 s, and was not built.
A punch of a released file makes it writable, and so gets `ENOSPC` like a write. It succeeded in 0.4.0. A layout request does not say which of the two it is for.
