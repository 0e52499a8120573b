# Flow control

**Decision.** One fair queue with a window sized by delay stands before each disk, and before each client's sends. It replaces the latency
feedback and guaranteed ratios of [io-classes.md](io-classes.md), the disk's two-halves queue, the import window and the priority of overdue
attempts. [flow-control.md](../docs/internals/flow-control.md) has the rules. **Saturation beside a throttled server or frequent fences can still
pass 5 s**; see [slow-targets.md](slow-targets.md#open).

## Problem

Writes had no admission. They collected behind the slowest link or server, expired after 4 s and were sent again. A client at 150 Mbit/s
completed 4 of the 20 MiB/s that it sent.

## Send credits by themselves

`flow_control.rs` on virtual time, with inline writes of 1 MiB. The first figure of each pair has unlimited send windows.

| Case | MiB/s | Slowest call (s) | Sent per byte |
|---|--:|--:|--:|
| 512 writers, disks for 100 MiB/s | 88, 88 | 17.2, 6.2 | 1.28, 1.00 |
| 128 writers, a client link of 18 MiB/s | 5.0, 18.0 | 35.6, 7.1 | 3.61, 1.00 |
| 128 writers, one of four servers at a tenth | 48, 66 | 19.7, 6.5 | 1.06, at most 1.05 |

In the first case 90% of another file's 4 KiB writes took at most 120 ms. That misses the goal of 100 ms, which is the disk's target latency itself.

## A slow client on TCP

One mount with 128 writers of 1 MiB, coded 4+1 on 12 servers, in one network namespace with an MTU of 60,000. `tc` limits the requests to
150 Mbit/s, which allows 14.3 MiB/s. Single runs on a busy machine.

| Variant | Queue of 30 MB: MiB/s | 400 KB: MiB/s | Slowest (s) | Sent per byte needed |
|---|--:|--:|--:|--:|
| Credit for each fragment at its server | 14.1 | 3.9 | 44 | 3.6 |
| Credit for the whole write; lateness relative to the mean | 13.9 | 5.6 | 33 | 2.4 |
| … and a data connection may stall for 3.5 s while its peer answers pings (chosen) | | 10.8 | 14 | 1.03 |

We blamed hedges first. The main cause was that a few lost packets silenced one of 48 connections for 1 s, which failed all of its calls.
With the short queue, 76% of the link still misses the goal of 90%.

## Link credits

On real machines that client still got 41%. `ss` showed why: **45% of its packets were retransmitted.** The link's queue holds 50 ms, or 16
packets of 60 KB, and each of 48 connections keeps at least four in flight. Many sat in retransmission timeouts of 1 to 4 s. A window with
a target of 1 s cannot see that, and a lower target would count the disks' time too. Without any fault, 2 to 3% were retransmitted as well.

So a reply now reports the server's time, and two more windows follow only the rest. Twelve servers; single runs unless two are listed:

| Queue target: peer; node | 150 Mbit/s: MiB/s of 14.3 | 512 x 1 MiB: MiB/s | p99 of 4 KiB calls (ms) |
|---|--:|--:|--:|
| None | 5.9 | 1,300 | 368 |
| 25 ms; 25 ms | 14.1, 13.8 | | |
| 15 ms; 15 ms | 14.1, 14.1 | 1,047 | 95 |
| 10 ms; 10 ms | | 1,099 | 67 |
| None, in a second series | | 1,410, 1,313 | 135, 213 |
| 5 ms and 128 KiB; 30 ms (chosen) | | 1,639, 1,382 | 81, 93 |
| 5 ms and 256 KiB; 30 ms | | 1,382, 1,645 | 100, 94 |
| 2 ms and 192 KiB; 60 ms | | 1,563, 1,653 | 90, 83 |

On one machine with 4 cores and tmpfs, four cases with and without the windows differed by less than their noise of 15%.

- **A delay alone starved the clients with noisier paths**, and a job ends with its slowest client: they took 5.3 to 11.7 s. A number of queued
  bytes for each sender, as in TCP Vegas, gives equal rates.
- **Scaling the whole window by target / delay oscillated** in a model with a server time of 80 ms, and used 74% of a link with a round trip
  of 200 ms. Only the queued part is now adjusted.
- **The caller's future held the credit at first.** A future that is no longer polled would have blocked all others, so the connection holds it.
- Not built: a window on TCP's acknowledgements. It needs polling of each socket, and cannot limit the replies to a slow client's reads.

## Deadline extensions in place of doubled lifetimes

A write that queued for 10 s was sent six times, with lifetimes of 4 to 12 s, and a killed process could wait 64 s. Now the client sends
a small extension every 1.5 s, which may overtake the data. Keeping an expired payload on the server was rejected, because the write
would lose its position in the queue. A link that delays even small messages by over 2.3 s completes no change.

## Memory

One pool per role replaces the reply budget, whose reserve of one read per connection grew with the number of clients, and the connections'
backlog. Replication messages were not counted at all. Their credit returns when the data is durable: the commit follows later messages on the
same connection, so waiting for it would deadlock.

## Weights in place of feedback

`migration_benchmark` over limited links: single runs of a development build at a load average of 110, against the published figures.
Large files are now coded, which changes the first row too.

| Arguments | Feedback | Weights |
|---|---|---|
| `checkpoint --link-rate 100 --size 2048` | Drain 5.7 s, writes 6.6 s | 1.1 s, 3.6 s |
| `hot-file extend` | 1.02 x size / rate | 1.02 x |
| `slow-destination overwrite` | Writers keep 100%; back-off after 3.4 s | The same |
| `slow-destination extend --force` | 1.68 x; slowest write 1.6 s | 1.71 x; 1.8 s |
| `rebalance --file-count 2500` | Throughput 88%; p99 1.3 x for data, 1.4 x for metadata | 97%; 1.3 x, 2.0 x |

## What went wrong

- **A copy with the weight of a rebalance** starved behind forwarded writes, and the hot-file policy never decided. It now counts as a drain.
- **One window per server** made a write to another file wait 0.7 s behind those whose backup was slow. Shrinking the window more gently
  helped little. With a second window for a file's only write, its slowest call took 81 ms instead of 1.4 s.

## During a drain

The figures in the docs are of `1a6890c` and the half hour after it. The drain takes a third of the writers' rate, and causes the tail:
p99 is 0.5 s without it, and 0.9 to 2.0 s with it. We suppose that fragments queue for the destinations, which then hold two shards
and take the copies. That was not profiled.

- **A hedge budget of 3% instead of 5% gained nothing:** 1.33 and 1.31 bytes sent per byte, against 1.32, where 4+1 needs 1.25. It was not
  kept. The runs with 2.5 and 3.0 s had it; with 5%, the slowest of four took 2.2 s.
- **Small records fell back to inline writes for good** in three of four runs. Inline writers collect at the slowest object, which released
  too few in 50 ms to fill a batch. A batch now stays open while running writes end: 368 became 514 MiB/s, and with a killed server 272
  became 414, and its slowest write 1.0 instead of 2.5 s. The small records' other rows precede this.
- **Unexplained:** in two runs one client had half to three quarters of the others' rate, and needed 27 s instead of 11. Its machine had 8% steal
  time, and a new mount was no faster. A window that follows delay may give such a machine less than TCP would; that was not compared.
- The slowest of the first 512 writes after a barrier took 0.45 to 0.61 s in four runs, and 0.54 to 0.96 s before link credits.

## Not built

- **Credits that servers grant in replies.** A server cannot see a client's own link, and thousands of idle grants would have to be revoked.
  Delay shows every bottleneck, and the listener's limit bounds the memory.
- **Classes in the engine.** The simulator replaces the engine, so it would not have run them.
- The other target latencies were chosen by reasoning, and not compared with others.
