# Coded writes

**Conclusion.** Coded writes are 3.4 to 3.6 times as fast as two copies on 12 storage machines, and their slowest write takes a sixth to a
tenth of the time. [scaling.md](../docs/operator/scaling.md#12-servers) has the figures, and [coded-path.md](coded-path.md) those of one machine.

**Problem.** Two copies limit a checkpoint to half of the disks' bandwidth, and writers collect at the slowest server. The client
should encode each large write, send the fragments to the least loaded shards, and commit a small reference to the object.

## On separate machines

| Step | MiB/s, single runs |
|---|--:|
| Two copies, with page leases | 543 |
| Coded 4+1, with credits and fair queues | 1,173 |
| After replacing the two client machines with the slowest links | 1,553 |
| [Direct writes](direct-writes.md#servers-that-lack-cpu-time) | 1,840 |
| The minimal program, as the sum of its clients' rates, before that replacement | 2,601 and 2,683 |

0.1.0 had 505 before the replacement and 504 after it, because its limit is the servers. The storage machines are now 85 to 90% busy. Before direct
writes, the tunnel and its kernel threads had a third of their time, the log a quarter, and TLS with the sockets a seventh.

**The drain ends after the writers there**, by 4 to 7 s of 16 GiB and by 10 s of 32 GiB. We did not profile that. Its destinations are saturated
by the writers and then by the read-back, and a drain has a third of a saturated disk.

**A mistake of method.** The first alternating series gave each run a fixed time, after which the servers deleted their data. A run of 0.1.0
took longer, so the series was discarded. In the second, the result of the last run with a drain was overwritten before we read it, and that run was repeated
nine minutes later.

## Decisions

- **A shard is not an object with one replica.** That would reuse the copier, but every barrier, epoch and failover would need
  an exception for a member that may be down. A shard has a `ReplicaId` per location, so indexes, retirement and orphan scans
  serve it unchanged.
- **One call creates, moves, repairs and sweeps a shard.** A shard has one location and any number of older ones, its sources.
  An abort is then a move back, and a destination that fails needs no special case.
- **Codeword IDs are random.** A mount's next worker repeats a write under its old ID, and must not reuse its fragments.
- **Version 1 decodes unchanged.** postcard encodes `Option` like an enum's first two variants, so a third carries the new
  fields of `Striping`.
- **The load signal** is a client's own unanswered bytes plus the queue that the target last reported. A fragment is late after
  three times the latency of its codeword's majority. Hedges have a budget of 5%, which a transfer ignores after one more second.

## Rules

1. A reference is sent only when k + m fragments are durable on distinct shards of one group.
2. Every change of a shard's location, sources or fence raises the generation.
3. Before every attempt, fragments below their shard's fence are sent again. `ShardClient::store_data` does that.
4. Only a complete primary that has committed the fence's generation lists references.
5. A sync deletes only unreferenced fragments below the fence of its listing.
6. Sources are dropped only after a sync of all objects, frozen ones too, under one fence and one registration.
7. A new registration of a shard's server raises its fence and syncs it.
8. A missing fragment is never a hole. A read fails only if the same reference lacks fragments in an unchanged generation.
