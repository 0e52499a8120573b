# State that went back in time, or exists twice

**Conclusion.** A node cannot prove its own age, so each piece of state leaves evidence somewhere else. The metadata
leaves a position on every disk. A disk leaves its counter with the leader and in its machine's memory. Where neither
proves that a restarted disk is whole, a second copy must answer.

## Problem

- With older copies of all metadata directories, health was ok, IDs were reused, a new file read as another file, and an
  upload overwrote a released file's only copy. Raft's probe covers only a minority of old disks.
- Old copies of two running servers evicted them, and the intact originals then counted as rolled back for good.
- Compaction before the registration raised the counter of an old disk.
- A disk that was rolled back to after its last heartbeat fenced a write set alone, which dropped acknowledged writes.

## Metadata

Only the first design was built. The others were rejected on paper.

| Design | Result |
|---|---|
| A mark per leader timeline, checked before a new leader serves | Chosen. At most four small commits a second, and none in an idle cluster. |
| Compare the highest epoch or replica ID | Misses renames and unlinks, and old metadata catches up by running. The replica ID remains as a second check. |
| Count every command | One more row per command, and replicas that replay a version 1 log from different checkpoints would disagree. |
| Serve at once, stop when evidence arrives | Serves old names for as long as the storage servers take to start. |
| Wait for a majority of the servers | Losing the larger of two racks with the leader would stop the namespace. So all but one failure domain suffice too. |

A leader gives out no position until it is verified. Otherwise a server that had been down since before the backup would
learn a position of the false timeline, and then refute the newest metadata when that is put back.

### The last second

A position takes up to 0.75 s to reach a label. A rollback within that time could lose a truncate or a swap that objects had
committed, and reuse the replica IDs on servers that had not reported.

| Design | Result |
|---|---|
| Epochs as evidence, and an epoch for each generation | Chosen. It adds no message or row, and one label write for each batch of deletions. |
| Each leader skips IDs, and records the ranges | Chosen. The count is random, because a rollback can also lose a leader's start. IDs get longer after the first change of leader. |
| Clients show their last answered request | Rejected on paper. Unless every reply is signed, any client could suspend the cluster for good. |
| Answer a change once a label has it | Rejected on paper. It is exact, but adds a round trip and two flushes to each call. |

## A rollback within one heartbeat

A crashed disk and one that was rolled back by 100 ms show the same kind of state, so nothing on the disk can decide.

| Design | Result |
|---|---|
| Peers remember the counter | A backup never learns the primary's counter for a write before the client has its reply. |
| The leader records "active" before a write | Adds a round trip after each pause, and stops I/O during a metadata outage. |
| Never rely on a restarted disk alone | An idle file would be unreadable after one old restart and one new failure. |
| Rely on it once it has the confirmed generation, and the files that were open have a new epoch | Chosen. |
| Keep the counter on tmpfs | Chosen too. Without it, killing all servers and starting all but one would block every open file. |

The price: after a reboot, an object that was being written waits while its other copy has been down since before the reboot ended.

A file that was sealed in that interval has no outstanding work, so no scan found it. New epochs for all of a rebooted disk's files would
cost a commit each. Instead the disk gets pages of (replica, generation), and names those that it lacks.

The first plan keyed the tmpfs record by registration epoch. Two clusters started from one copied directory reach the same
epochs, so it is keyed by the process's random incarnation.

Three wrong guesses, each found by rare simulator seeds:

| Guess | Result | Now |
|---|---|---|
| A member that refuses a fence will never answer | A failed disk refused too, so the restarted disk counted alone and a write was lost. | Only a working disk says `Missing`. The others say `Offline`, and are awaited. |
| A restarted disk has every replica that was seen to exist | It became the only member of a read-only write set, which nothing could then fence. | A missing replica serves no read, so that answer fences such a set. |
| A disk that registers has its process in its label | After a failed label write, the next start counted it as displaced. | The server reports the label as written, and the run extends the previous one. |

## Checks

The simulator used to skip rollbacks that it judged undetectable. It now injects all of them. `--defect skip-metadata-check`,
`skip-clone-check` and `trust-restarted-disk` each fail a checker.
