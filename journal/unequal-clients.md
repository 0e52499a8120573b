# Clients got unequal parts of saturated links

**Conclusion.** The window for all of a client's transfers now keeps 320 KiB and 10 ms queued in place of 30 ms, and takes no queue of under 50 ms for
its base time. Without a fault, the slowest write fell from 7 s to 4 s, for about 4% of the rate on links of 100 Mbit/s.

**Problem.** Most stalls that were blamed on a fault needed none. In [`bench/faults`](../bench/faults/README.md), 512 writers on four mounts keep 2.1 s of data
in flight, but writes took 7 to 15 s. The `slow call:` lines showed that they waited for link credit, and the slowest mount had 9 to 28% of the fastest one's rate.

**Cause.** That window is meant for the client's own link, but also sees the servers' queues. Its target was a delay alone. A client that reached one transfer in
flight measured its base time again behind the others' queues, saw no delay, and displaced them.

## Result

The machine was loaded, and had BBR. Each figure is one run of 7 s; the old build ran at the same time. It was a release build and the new one a development build.

| Fault | Slowest write before (s) | After | Slowest mount before | After |
|---|--:|--:|--:|--:|
| None | 7.0, 6.9, 7.6 | 3.8, 3.9, 3.6, 4.3 | 20 to 28% | 61 to 78% |
| A server has a tenth of its CPU time | 9.5 | 4.5 | 11% | 79% |
| A client has 50 ms of delay | 15.3 | **6.8** | 5% | 31% |
| A server loses 5% of its packets | 7.0, in an earlier run | 3.6 | | 75% |
| The leader loses 20% | 10.9, likewise | 4.1 | | 79% |
| A client's link falls to 150 Mbit/s | 10.8, likewise | 4.1 | | 53% |

The rate fell from 58 to 60 MiB/s to 56 to 58. On tmpfs, `drain-mpi` wrote 1,801, 2,682 and 2,248 MiB/s before, and 2,548, 2,726 and 2,970 with 10 ms and 384 KiB,
which was not yet the final rule. A path whose delay rises by 10 to 50 ms under load keeps a small window until the client has only one transfer in flight.

## Options

One run each. All rows also ranked shards by their expected delay, which gained nothing by itself and was dropped. Those with "mean" also sized the window of coded writes
by the mean latency; that gained about 0.5 s in two of three faults, within the noise, and was dropped too.

| Target of that window | Slowest mount | Slowest write (s) | With a delayed client |
|---|--:|--:|--:|
| 30 ms | 20% | 8.7 | 15.4 |
| 30 ms and 512 KiB | 52% | 4.9 | 8.2 |
| The same, with a new base time only at one transfer | 51% | 8.9 | 13.6 |
| The same, and 64 KiB for each peer | 20% | 15.6 | 13.5 |
| 300 ms, which never binds | 36% | 4.2 | 7.4 |
| 10 ms and 256 KiB; mean | 83% | 3.9 | 12.9 |
| 5 ms and 384 KiB; mean | 94% | 3.5 | 13.7 |
| 15 ms and 512 KiB; mean, with Reno | 84% | 3.0 | 14.2 |

- **A size alone was luck.** In a model with six clients, 320 and 384 KiB gave equal rates, but 352 and 416 KiB a ratio of 4 to 6. With the rule for the base time, 256 to 352 KiB
  give equal rates. From 384 KiB on, the six queues approach 50 ms and the ratio returns. So it also returns with more clients for each server on such slow links.
- **Wrong guess:** that BBR starved the delayed client. Reno did so too. We suppose that the wait for TCP's window was taken for a queue, so the target now rises
  with a base time over 50 ms. That was not run separately. Cubic was not available.

## Open

[Later traces](fault-stalls.md) explain most of these.

- The delayed client still gets a third of the others' rate.
- `slow_client_link_stalls_writes` still took 5.1 and 5.9 s. In a trace of the old build, a write waited 2.4 s and then 2.1 s for link credit, probably once for each generation.
- `starved_server_stalls_calls` has one saturating client, and took 5.5 and 5.9 s with a variant of the table. The leader's packet loss held appends for 5.7 and 6.0 s with that variant, and 3.8 s in the run above.
- Ten more faults ran once each, with two clusters on four CPUs. The leader's kill, pause and starvation, an empty disk and a delayed server stayed under 5 s. Writes took
  6.2 s with a paused server, 5.7 s with one that was cut off from all nodes or from one client, and 5.1 s with a tenth of its bandwidth. A wrong MTU held an append for 8.6 s.
  These were not traced. The old build took 9.8 and 9.9 s with the first two.
