# Page leases

**Decision.** The metadata leader protects a mount's pages and size while no other client can write. Otherwise one storage
server per file coordinates the recalls, the objects' write sets remember which servers those are, and the writer publishes.
[leases.md](../docs/internals/leases.md#page-leases) has the rules.

## Problem

`mmap`, `sendfile` and asynchronous reads use the kernel's pages and size without a request, and read leases cover only
sealed files. The new leases had to survive a metadata outage, cost nothing for unshared files, and not multiply the writes of
a checkpoint by the number of mounts that have it open.

## Options

Only the last was built. The others were rejected by the reasoning below, not by measurement.

| Option | Why not |
|---|---|
| All leases at the leader | A writer cannot tell an outage from a partition, so writes to a shared file would stop with the leader. |
| All leases at each object's primary | Any object can extend the file. Each of 400 primaries would push sizes to each of 3,000 holders. |
| A coordinator that the leader assigns | The leader cannot fence a server that is cut off together with its holders. Only a write set can. |
| A durable "watched" flag per file | An open for reading would cost a log entry and a generation. |
| All leases at a coordinator | Every open of a sealed file, and every mapped library, would need requests to storage servers. |
| The leader first, then a coordinator that write sets know | Chosen. Coordinators need not be unique, so there is no election and no grace period after a failover. |

## Numbers

All are from virtual time, and count messages or simulated seconds.

| Case | Result |
|---|---|
| 32 mounts with size leases, 128 ranks, 2,560 strided extending writes (`the_extending_writes_of_many_mounts_share_their_recalls`) | 1,345 polls, including enrollment. One message per write and holder would be 79,360. |
| A mount writes, maps and truncates its own file for 10 s | No lease request |
| Seeds of 200 in which the simulator finds a stale page | 31 without the leader's wait, 85 without the coordinator's, 5 without the handover of subscriptions, 1 without the change log (`--fault broken-link`) |

## Wrong guesses

- **One deadline per level is enough.** The leader's lease covers all levels, and its deadline stayed after it was released. A
  holder of the size could then read pages without telling its coordinator. 2,000 seeds missed that window; the library test of an
  older store found it. Each source now has its own deadline.
- **A renewal that has just returned proves a live lease.** One that was delayed for longer than the lease left the holder waiting
  at the leader with nobody to wake its reader. 6 of 2,000 seeds hung.
- **The leader can delay a writer's grant until the holders acknowledge,** as it does for read leases. A holder needs such a grant to
  write back its dirty pages, so two mounts would wait for each other. The writer waits in a request of its own.
- **A size that equals the last reported one needs no recall.** The holder's own truncate had lowered its kernel's size in between,
  and objects that were created later did not know of it. One seed of 3,000 found that. Every new generation now reports its size.
- **A new leader knows nothing about a mount that has not reasserted.** It has the session's recorded silence. Without it, each
  leader change within 36 s of a mount's death stalled truncates for 4.4 s, and no file was sealed until the session had expired.
- **An `open` that ends with a seal has waited for the leader.** It had waited 15 s for a thread. The task of a released holder spun
  until the file was sealed, and the tasks that it woke stayed in its worker's LIFO slot. A prompt seal usually hid that.
