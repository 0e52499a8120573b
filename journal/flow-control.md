# Flow control

**Decision.** One fair queue with a window sized by delay stands before each disk, and before each client's sends. It replaces the latency
feedback and guaranteed ratios of [io-classes.md](io-classes.md), the disk's two-halves queue, the import window and the priority of overdue
attempts. [flow-control.md](../docs/flow-control.md) has the rules. **Saturation beside a throttled server or frequent fences can still
pass 5 s**; see the last section.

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

## Not built

- **Credits that servers grant in replies.** A server cannot see a client's own link, and thousands of idle grants would have to be revoked.
  Delay shows every bottleneck, and the listener's limit bounds the memory.
- **Classes in the engine.** The simulator replaces the engine, so it would not have run them.
- The target latencies were chosen by reasoning, and not compared with others.

Attempt lifetimes still double, for a link that cannot carry one write in 4 s. The limit of each connection remains too.

## Open

`stripefs-simulator --overload --seeds 0..40` has 8 seeds with a call over 5 s, the slowest write taking 8.1 s, and no wrong result.
A ninth fails because `ok-to-stop` permits a stop after which a new leader cannot verify its state.

There were 11 such stalls while fenced fragments led to an inline write, which was then refused too. Most of those were beside a throttled
server, which the controller avoided in only one. In several traces, drains and sweeps raised a fence about once a second, and each voided
much of the data in flight. A repeated attempt of a coded write takes no credit.
