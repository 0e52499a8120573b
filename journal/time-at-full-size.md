# Where the time goes on 400 servers

**Conclusion.** 90% of the clients store 200 GB in 36 s while 20 of 400 servers drain, beside 3,008 active mounts. That is 5 times the limit of the links, and **no faster than 0.5.0**.
Machines mostly wait: each writer has one call in flight, on 13 servers. The last third of the time belongs to a few clients that their hypervisor starves.
No run had a wrong byte or a failed call. [The second measurement](#after-the-new-leases-and-surplus-fragments) is the current one, and the sections after it describe 0.5.0.

## Questions that need separate machines

One machine shares 32 cores between all nodes, so it cannot answer these:

1. Does bandwidth stay linear from 16 to 128 servers, now that a file's width follows its writers? This needs 128 servers and 16 clients.
2. Does the coded main job hold with 400 servers and 3,000 real mounts, and where does its time go?
3. Does each single fault stay under 5 s on real links? This needs about 20 machines.
4. After the first run of 2: do a bound on sweeps and a window of groups remove its stalls and raise its rate? Only 400 servers give a file 36 groups.
5. What do surplus fragments and staged references each gain where the latency of real links and disks is the limit? This needs 64 servers, with about 80 writers as at full size.
6. With those and the new leases, how far is the main job from its limit, and do 3,008 mounts still saturate the leader? This needs the full size, with 0.5.0 alternating on the same machines.

[scaling.md](../docs/operator/scaling.md#400-servers) describes the machines. Each set of machines was new, and its hosts were shared with others.
`machine.py timeline` of [`bench/machines`](../bench/machines/README.md) prints the figures below from one sample a second on every machine.

## After the new leases and surplus fragments

0.5.0 (with LTO) alternated with a build without LTO on the same 469 machines, each time on a new cluster. That build had the [session poll](leader-load.md), the [idle leases](idle-leases.md),
the [back-off of moves](busy-nodes.md), and [surplus fragments](surplus-fragments.md) with their first, more eager signal. The drain started after 12 s.

| 187 GiB | 0.5.0 | New |
|---|--:|--:|
| Write and `fsync` (MiB/s) | 3,598, 4,041, 3,595 | 3,826, 3,618, 3,280 |
| Half of the clients had finished (s); limit 4.8 | 31.3, 30.4, 33.1 | 33.9, 33.4, 32.6 |
| 90%; limit 7.2 | 34.6, 31.6, 36.8 | 36.0, 39.4, 34.7 |
| All; limit 18.3 | 53.2, 47.4, 53.3 | 50.1, 52.9, 58.4 |
| A write on the median machine: median (ms) | 58, 62, 62 | 63, 63, 58 |
| ... the slowest 1% | 407, 294, 411 | 436, 344, 495 |
| Bytes sent for each byte | 1.28 | 1.40 |
| Read-back: half; 90%; all (s, medians) | 16.6; 22.1; 32.4 | 16.7; 23.1; 35.3 |
| Drain (s) | 13.2, 8.5, 13.5 | 16.8, 18.3, 16.0 |
| Slowest call of the checkpoint (s) | 2.4, 1.9, 3.7 | 2.5, 1.9, 2.8 |
| Slowest of about 250,000 small calls (s) | **5.2**, 2.5, 2.6 | 2.3, 2.6, 2.0 |
| Small calls over 1 s | 1,239, 73, 268 | 84, 62, 64 |
| The leader's share of 8 cores, without its tunnel | 25, 22, 25% | 27, 25, 24% |

**The limit** is each client's 3,740 MiB at its own rate of plain TCP, measured once for 25 s between those runs. Half of the clients sent at least 785 MiB/s, 90% at least 521, and all at least 204.

| Share of CPU time until 90% had finished writing, second new run | 64 clients | 400 servers | The leader |
|---|--:|--:|--:|
| Computing: stripefs and the ranks | 17% | 12% | 25% |
| Sending: the network's tunnel and other programs | 12% | 17% | 16% |
| Kernel threads | 4% | 10% | 6% |
| Stolen by the hypervisor | 13% | 6% | 11% |
| Idle, waiting for the disk | 0% | 5% | 1% |
| Idle | 59% | 49% | 45% |

**Why the last were last.** The last three clients had 50 to 58% of their CPU time stolen. They had the same work and no fault.

**Each change by itself,** on 64 servers with 80 writers and 8 GiB, in seconds until 90% had finished:

| Build | Three alternating runs | Median write (ms) |
|---|--:|--:|
| 0.5.0 | 7.2, 6.8, 7.3 | 44, 45, 44 |
| Surplus fragments, and the session poll | 7.1, 6.8, 6.5 | 49, 47, 47 |
| ... and [staged writes](staged-writes.md), which were reverted | 9.3, 6.4, 5.9 | 45, 41, 40 |

Two runs at full size had staged writes. In the first, one object [changed its primary every 1.2 s](bugs/new_primaries_seem_slow_in_turn.md): 90% took 56.8 s, and one write 15.7 s. After that fix they took 39.1 and 5.0 s,
with a median write of 53 ms.

**Wrong guesses.** We expected the slowest fragment and the second durable step to be most of a write. Removing both lowered the median from about 60 to 45 and 53 ms, and raised no rate.
We also expected the poll to free the leader's CPUs. It receives a quarter less, but uses as much; these runs have no profile of it. On these machines 0.5.0's leader was not saturated either.

**What stands in the way of twice the limit, 14.4 s:**

1. **The servers' CPUs on these machines.** They are 39% busy and 6% stolen at 17 MiB/s each, and stripefs is under a third of that. If the cost is linear, they are saturated at 18 s. The limit of plain TCP omits their disks and TLS.
2. **Single servers are saturated long before that.** The busiest had 7 to 12% of idle time, and 18 to 23% stolen. A write needs 13 servers, and a surplus passes only one of them. Its extra 9% of bytes may cost what it gains.
3. **The reference needs all three copies, after the fragments.** A quorum is [another replication protocol](surplus-fragments.md#the-reference), and one step [lost data](staged-writes.md).
4. **The first write** still took 1.0 to 1.8 s in the first run with staged writes, mostly for its lease. Two round trips were removed afterwards, and it was not measured again.

## The table

One run of 187 GiB, with the three changes below. The drain started after 12 s.

| | Write and `fsync` | Read-back by another machine | Drain of 20 servers |
|---|--:|--:|--:|
| Duration | 55.8 s (3,434 MiB/s) | 56.0 s (3,422 MiB/s) | 83.1 s |
| Limit | 7.7 s | 6.2 s | Not calculated |
| Half of the machines had finished | 29.3 s | 26.9 s | 83.0 s |
| 90% | 36.5 s | 36.3 s | 83.0 s |
| Long tail | 19.3 s | 19.7 s | 0.1 s |
| A call on the median machine: median, slowest 1% | 51 ms, 327 ms | 28 ms, 621 ms | |
| Slowest call | 3.0 s | **7.7 s** | |

**The limit.** Plain TCP from the 64 clients to the 400 servers carried 30,900 MiB/s, and 8+2 sends 1.25 bytes for each byte. It was measured for 6 s on the
first set of machines, in the direction of writes, and leaves out TLS and disks. Five of the six slowest clients had 46 to 62% of their CPU time stolen, and sent only 59 to 193 MiB/s.
Such a client needs 19 to 63 s for its share, so the long tail may be at the limit of those machines.

| Share of CPU time until 90% had finished writing | 64 clients | 420 servers | The leader |
|---|--:|--:|--:|
| Computing: stripefs and the ranks | 17% | 11% | 28% |
| Sending: the network's tunnel and other programs | 11% | 14% | 18% |
| Kernel threads, for the network and the disk | 4% | 8% | 4% |
| Stolen by the hypervisor | 18% | 11% | 32% |
| Idle, waiting for the disk | 0% | 5% | 0% |
| Idle | 54% | 52% | 25% |
| Traffic | 103 MiB/s sent | 15.7 MiB/s received | 8.4 MiB/s sent |

The kernel counts stolen time separately, so a column can exceed 100%. Twenty of the servers had not joined. The disks were busy for 19% of the time.

**What the writers waited for.** These are the means of three runs of 24 GiB, from timers in a build that was not kept:

| Part of a write | ms |
|---|--:|
| Until 6 of 10 fragments are durable. A server holds one for 3.4 ms, and the client's link queue for 3 to 7 ms. | 15 to 20 |
| From then until the last one is | 23 to 28 |
| The reference, of which its primary and two backups take 13 to 25 ms | 23 to 40 |
| The rest, which includes about 1.4 s of the first write for its page lease | 19 to 59 |

**Why the last were last.** The last three clients had 53 to 63% of their CPU time stolen, against a mean of 18%. They had the same work and no fault.
The drains ended together, probably because each server waits for the swap of the one checkpoint.

## Changes

| Cause | Change | Before | After |
|---|---|---|---|
| Each client sent fragments to all 36 groups, so 512 mounts needed 200,000 connections, and knew no server's load. | A client uses four groups, and one more for each running codeword. | 1,525, 1,396, 1,638 MiB/s | 1,857, 2,402, 1,941 |
| 5 s after the close, all 396 shards listed all 33 objects at once. Those primaries had no idle time, and the read-back fell from 11 to 1 MiB/s for each server. | 16 shards sweep at once. | Slowest read without events: 5.3, 7.4 s | 3.2, 1.0 s |
| Fast disks gave 256 writers only 33 shards on 64 servers, whose links were the limit. | At least one shard for each writer | 1,249, 1,051, 1,391 MiB/s | 2,106, 2,584, 2,482 |

The first row is from alternating runs of 24 GiB on the same machines. The others compare two sets of machines, and include the first change. At 16 and 32 servers,
where the width did not change, the second set was already 1.5 times as fast, so the last row proves little.

## Tried and not kept

Single runs of 24 to 48 GiB on the first set, where the unchanged build got 1,673 to 2,080 MiB/s:

| Option | MiB/s |
|---|--:|
| Link windows with 100 times the target delay | 2,002 |
| Ranking shards by their remembered latency, among four groups | 1,260; 1,490 with segmented records |
| Hedges at twice the typical latency, with a budget of 10% | 1,862, and a write of 4.3 s |
| Both of those, among eight groups | 1,611 |
| That ranking with 4,096 writers | 2,405, and a write of 7.7 s |
| That ranking within the window of groups, on the second set | 2,143, 1,958, 1,927, against 1,857, 2,402, 1,941 |

**Wrong guesses.** The link window did not limit the clients. The file was not too narrow on 400 servers. The long tail was not made of ranks that always write to one slow
object: segmented records had the same tail. Reads of 18.8 s during a restore were caused by the tests' S3 server, which sent about 15 MiB/s; with SeaweedFS the restore ended within 4 s.
One stall of 11.5 s under a paused leader came from a script that also paused its successor.

## Runs with all events

Checkpoints of 24 GiB, while 20 servers drain, 20 join, 5,000 files move, 256 MiB are restored and 128 paused mounts wake after a swap. The leader loses power near second 50, and a rack
of 21 is cut off near second 80 for 25 s.

| | Before the changes | After |
|---|--:|--:|
| Small calls, all verified | 903,155 | 1,232,542 |
| The checkpoints' median rate, relative to those before the events | 87% | **69%** |
| Slowest write of a checkpoint | 3.1 s | **5.7 s** |
| Slowest open | **10.6 s** | **23.6 s** |
| Slowest read | **18.8 s** | **51.9 s** |
| Drain and migration | 192 and 195 s | **Over 330 s** |

The second run exceeded the script's timeout; both had ended by second 420. The test of plain TCP was started by mistake at its second 298, and the opens over 14 s fall into that time.
Its drain also had more to move, since the files of the run above were kept. We do not know whether the changes made it worse.

## Single faults

Three series of twelve faults ran on 21 machines, and [guarantees.md](../docs/user/guarantees.md#separate-machines) has the first and the third. The first predates the changes of [fault-stalls.md](fault-stalls.md).
The faults followed a fixed schedule. So the first series' slow disk, and the third's cut leader, power loss and delayed client, began 2 to 5 s before the writes instead of during them.

The load of the second series fell behind that schedule, so from its third fault on they hit arbitrary phases. The script also lost one server's unsynced credential in its power loss, and that server stayed down.
No call of that series failed or took over 2.9 s. The leader's packet loss is from it.

## What stands in the way

1. **The leader is saturated.** It got 2.2 to 3.9 cores for about 14,000 calls a second, and its tunnel 1.6. By calculation, 10,000 of those calls are renewals. Its round trip to the followers rose from 3 to about 25 ms,
   and calls waited 1 to 2 s, of which an `open` makes several. In the run of the table, 1,782 of 219,306 small calls took 5 s or more, without any fault. Migrations yield to that latency, so the drains were slow.
   In its profile the kernel has 41% of the leader's samples, and no function of stripefs over 4%. The same number of clients cost 1.1 cores over loopback. Renewals through other nodes, which
   [dense-scale.md](dense-scale.md) rejected on that figure, should be reconsidered.
2. **3,000 holders of one file overload each primary in turn.** After the leader's failure, the mounts that had the swapped file open could not connect to its primary within 1 s. By the logs, each new primary
   was reported as unreachable or slow within seconds, and the clients moved to the next, for about 100 s. By the source, a holder moves its page lease to that primary whenever the leader's renewal is overdue. The first run did not show it.
   A primary needs to keep its role while it completes handshakes, and holders need to arrive over time. No fix was attempted.
3. **A write takes two steps on 13 servers.** With 512 calls in flight, the limit needs 21 ms for each. A fragment alone takes 17 to 22 ms here.
4. **The read-back stalled for 7.7 s** in the run of the table, about 8 s after its start, while the drain was moving that file. The calls waited for servers. That was not traced further.
