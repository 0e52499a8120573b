# Slow and saturated disks

**Conclusion.** Latency alone cannot identify a slow disk, because clients gather at the slowest server however small the difference. Its rate per second of
busy time must also be under a quarter of its pool's median. The stalls under saturation came from one FIFO queue for each disk.

[slow-targets.md](slow-targets.md) has the current rule.

The fault audit found calls of over 5 s on one slow disk, and under saturation alone. All figures here are from virtual machines
with 2 cores per server and a tunnelled network, under the harness's workload with 32 saturating threads on each of two clients. Their speeds vary by
a factor of 2. Each version ran once per row, on different machines than the audit's, so small differences mean nothing.

## Saturation

We reproduced it with four storage servers, and logged every request of over 0.8 s and every engine queue of over 32 MiB.

**Wrong guess: a false failover on a link.** No connection failed and no member was reported outside the injected faults. The
degraded objects that suggested it also appear whenever the workload adds a third copy.

**The cause.** One server was the bottleneck, because its write stage lacked CPU time. Its flushes took about 10 ms, but 40 to 80 MiB waited before
them in one FIFO queue, so every record took 0.5 to 1 s. A call can need many in turn. A restripe is a seal, an
activation, a generation and a last generation, which stalled writes of 3 KB for 3.6 s. The kernel also sends a 6 MB write as
sequential requests of 1 MiB.

| Queue | Slowest call, 4 servers, no fault | With a one-way partition |
|---|--:|--:|
| FIFO | 4.2 s | 5.0 s |
| A second queue for each replica's first 2 MiB, with half of the disk | under 2.5 s | under 2.5 s |

With six servers the second queue still let 3 MiB writes take 3.8 s: six writers of one file exceeded the 2 MiB, and waited behind the saturating files.
Now half of the disk serves the oldest change, and half the replica with the least queued data, which needs no such threshold.
We did not isolate that step's gain: the next run had other faults, and 1 MiB writes of the saturating files took up to 3.3 s in it, with no queue at any disk.

Rejected untried:
- Equal shares for all replicas. A drain with four replicas would get a sixteenth of a disk beside 64 written ones, whatever its I/O class guarantees.
- Deferring restripes while a disk is busy. That does nothing for large writes.
- A priority lane for small messages. A slow write's time was nearly all in the disk's queue. With that shorter, the network's queues
  show; see finding 13 in [fault-audit.md](fault-audit.md).

Two suspicions from reading the code were true, but we saw neither cause a stall. A read was refused at its reply after any
generation change; now only a truncate or the end of the file does that. Replies to reads had a memory limit only per connection.
A plain limit per server would let one paused client block all reads, so each connection keeps one read beyond it.

## One slow disk

The obvious signal is latency, compared with the other disks. The logs above show why it fails: the bottleneck had a
latency of 0.8 s while its peers were nearly without a queue, although it served 120 to 180 MB/s and they 170 to 290.
Clients that wait for their replies gather at the slowest server, however small the difference. A failover would only move them to the next.

So a disk must also have a low rate per second of busy time.

| Backlogged disk | The pool's median rate over its own |
|---|--:|
| Saturated | 1.0 to 1.9 |
| Limited to 20 operations or 5 MiB a second, when it was avoided | 5 to 41 |

The threshold is 4.

| Slowest call | Before | After |
|---|--:|--:|
| 20 operations or 5 MiB a second, saturated | 5.9 s (6.1 s in the audit) | 2.2 s on the checked clients, with six servers |
| The same with four servers | | 2.7 s, and 3.7 s on the third client; 8.2 s in a later run, beside a drain |

Mistakes on the way:
- A floor of 4 MiB/s under the median, meant for idle pools, made one of four equally slow disks count as slow. A test in virtual time found it.
- A backlog first needed overdue requests at consecutive ticks. At 5 MiB/s the waiting callers moved in step, so the count restarted for 6 s, which caused the 3.7 s above.
  It now survives gaps of 0.4 s.

An avoided disk has no traffic and so no rate. We considered a probe that writes scratch data, but it says nothing about reads,
and a limited disk passes a burst. The disk returns after a growing delay instead, and each failed return costs one more stall.

**Metadata disks needed no change.** A follower at 10 operations a second and then the leader at 20, for 12 and 20 s, left the slowest call at
0.43 s: the other replicas form the quorum. We did not test a disk that stays slow for minutes, through several checkpoints.

## Seeks

Healthy hard disks were avoided while 16 readers read 1 MiB ranges of a file of 47 KB records: such a disk serves 5 MiB/s, and its idle
pool had written 130. The runs used one stripe on six modelled disks (8 ms a seek, 200 MB/s), in a development build on a busy machine.

| Read rate of a backlogged disk | Runs with an avoided disk | Slowest read |
|---|--:|--:|
| Without seeks | 3 of 3 | 7.0 to 8.0 s |
| 1 MiB for each seek, counted when its request ends | 3 of 5 | 5.4 to 9.0 s |
| 1 MiB, counted after each extent | 2 of 5 | 5.1 to 7.4 s |
| 2 MiB, counted after each extent (chosen) | 0 of 6 | 5.3 to 6.1 s |

With 1 MiB the disk reported 28 to 33 MB/s at its quarantine, just under the threshold. We suppose that the count lags because the disk serves
a request's extents out of order. The slowest read still passes 5 s, because the disk is saturated. Only a backlogged disk counts seeks:
otherwise reads from flash or the page cache would raise the pool's median. Writes that wait behind such reads get no credit.

## Slow links and CPUs

The same rule now compares whole servers: a server is backlogged when its heartbeats are late, and its rate is the highest that it has served since
its last backlog. If a follower answers at once, the delay is the leader's, which hands over when most servers say so.

| One of 12 servers at 20 Mbit/s, 512 writers | 47,008 B | 1 MiB |
|---|--:|--:|
| Late heartbeats only | 64 MiB/s, slowest 14 s | 1,077 MiB/s, 3.8 s |
| Also [late file data](lossy-links.md) | 354 MiB/s, 1.8 s | 1,730 MiB/s, 0.9 s, with the server already avoided |

**Wrong guess:** that a saturated link always delays heartbeats. This one was found only after 30 s. The rule fired in none of seven saturated runs without a slow link.

Rejected untried: a rate per second of receiving, because a small frame arrives at the speed of memory on an idle server, and a saturated one then looks slow.

**This rule does not help a slow client**, which needed [link credits](flow-control.md#link-credits). At 150 Mbit/s, 128 writers reached 6.7 MiB/s of a possible 14.3, and their slowest write took 23 s. The fix that gave 10.8 in a
network namespace gave 5.9 and 29 s on these machines. Neither run made the leader avoid a healthy server.
