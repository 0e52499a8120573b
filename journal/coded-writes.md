# Coded writes

**Conclusion.** Coded writes are 3.4 to 3.6 times as fast as two copies on 12 storage machines, and their slowest write takes a sixth to a
tenth of the time. [The last section](#on-12-servers) has the figures, and [coded-path.md](coded-path.md) those of one machine.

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

## On 12 servers

Measured. Twelve storage machines with 2 cores and one target each, three metadata machines, and eight client machines with 8 cores and one mount each.
They are virtual machines (AMD EPYC), whose network is a tunnel on their own cores. Two client
machines with slow links were replaced first. Each client machine ran:

```sh
checkpoint --part $INDEX --part-count 8 --processes 64 --pattern strided --total-size 16G --presize /mnt/a
```

The figures are medians and ranges of three alternating runs at default settings, of `33f9868` or `b0a1768` without LTO. Another machine verified every byte.

| Case | MiB/s | 0.1.0 | Slowest write (s) | 0.1.0 |
|---|--:|--:|--:|--:|
| 512 x 1 MiB | 1,797 (1,652–1,884) | 504 (459–514) | 0.8 | 9.0 |
| The same while two servers drain | 1,471 (1,406–1,550) | 428 (396–473) | 1.7 | 10.9 |
| Read-back without a drain | 1,518 (1,487–1,548) | 1,649 (1,548–1,722) | | |
| 512 x 47,008 B, 4 GiB | 381 (344–437) | 376 (297–414) | 1.0 | 1.2 |
| One writer of 1 MiB | 40 (36–44) | 26 (25–29) | | |

The drain starts when a quarter is written. It takes 12 to 15 s, and [ends after the writers](shard-syncs.md). Single runs of 512 x 1 MiB:

| Case | MiB/s | Slowest write (s) |
|---|--:|--:|
| Ten servers, without a drain | 1,395 | 1.0 |
| `--mpi-order` on a growing file of 32 GiB, with the drain | 1,454 | 1.7 |
| 8+2, which survives two disks | 1,555 | 1.0 |
| 200 ms of delay on the metadata leader, which hands over within 2 s | 1,781 | 0.8 |

With one slow server during a drain, and 516 writers on six machines. Single runs, as MiB/s and the slowest write:

| Server | 1 MiB | 47,008 B, inline |
|---|--:|--:|
| Healthy | 1,202; 1.1 s | 368; 0.4 s |
| A tenth of its CPU time | 1,107; 1.8 s | 321; 2.2 s |
| `--bandwidth-limit 18` | 1,085; 2.0 s | 272; 1.7 s |
| A link of 20 Mbit/s | 1,080; 2.6 s | 191; 3.8 s |
| 200 ms of delay | 1,030; 1.7 s | 283; 1.0 s |

### Beside Ceph

CephFS 16.2 and stripefs took turns on a second such set of machines, whose clients had 4 cores; one with a slow link was replaced first. Ceph had
[the adapter's settings](../bench/README.md#peer-settings) with `LAZYIO=1`, so it buffers writes and is not coherent. The figures are MiB/s, as medians and ranges of three runs.

| | stripefs, 4+1 | Ceph, two copies | Ceph, 4+1 |
|---|--:|--:|--:|
| 512 x 1 MiB with `--mpi-order`, 12 GiB, while two servers drain | 1,191 (1,023–1,233) | 422 (406–472) | 255 (251–330) |
| Its slowest write (s) | 1.9 | 13.9 | 20.8 |
| Its drain (s) | 8.4 (7.2–18.2) | 4.8 (4.7–6.2) | 5.2 (4.5–6.1) |
| Its read-back | 1,406 (1,329–1,648) | 869 (813–885) | 477 (453–480) |
| IOR's writes with `-a POSIX`, 32 ranks, no drain | 673 (639–741) | 734 (722–753) | 664 (536–667) |
| The same with `-a MPIIO` | 729 (687–787) | 725 (713–885) | 552 (535–590) |

The IOR figures are sums over the client machines, each of which ran four ranks of `ior -t 1m -b 1m -s 64 -w -r -W -R -C -e` on a file of its own.
