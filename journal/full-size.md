# Runs on 400 storage machines

**Conclusion.** No run that reported had a wrong byte or a failed call. The runs found two bottlenecks. Queued migrations
left the jobs 60% of their throughput, and 96% in a build whose migration rate follows the leader's latency. Drains timed out
on slow destinations, which replacing those did not fully solve; [hot-files.md](hot-files.md#one-object-of-many) has the
later rule.

**Problem.** Everything about scale was argued on paper or measured on one machine. `docs/operator/scaling.md` describes the
machines and the commands. This file has every run, and what the failed ones changed.

## The load generator

- **The parts meet in the file system under test:** each appends a line to one file and polls it. That needs no port and
  no coordinator process, and it survived every fault below. Polling backs off to 200 ms, since one server answers all of it.
- **Writers read a record before they overwrite it.** A check at the end would see only the last pass, and miss a write
  that a fault had lost. The cost is a mixed load once the file is full.
- **Paused clients share a thread that blocks.** Like a stopped process they read no socket and run no timer. Their
  transport decodes each request after they wake, so a refusal is observed and not inferred.
- **Wrong at first:** a drain that timed out aborted the run, and discarded its statistics. Two runs at full size were lost that
  way. It now counts as an error, and the file is still verified.

## All runs

No run that reported had a wrong byte or a failed call. The builds differ, so compare rows with care.

| Servers | Build | Scenario | Result |
|--:|---|---|---|
| 40 | Before the control-plane work | `open`, `swap`, `idle`, `queue` (64 saturating clients), 3,000 clients | Slowest open 2.7 s; swap 85 ms; `queue` 113%, so its baseline had not settled |
| 40 | The same | Main job with 1,000 clients; leader and a server killed | Slowest call 4.7 s, a small write; drain 49 s |
| 40 | The same | The same with a rack of 4 cut off | 3.6 s; drain 108 s, with back-offs |
| 40 | The same | Leader killed, then paused | 1.4 s |
| 8 to 128 | The same, with TLS without copies | `network`, `bandwidth` | 84.9% of linear. A first attempt ran nothing, because of a mistake in the launch script. |
| 128 | The same | `open`, `queue` | **Failed:** 1,766 calls over 5 s, opens of 7.0 s; jobs at 31% |
| 400 | A: fixed migration rate per core | `open`, `swap`, `idle` | Slowest call 2.2 s; swap 147 ms |
| 400 | A | Main job | 2.4 s; drain 147 s, with back-offs |
| 400 | A | `queue` | **Missed:** jobs at 60%; slowest call 4.1 s |
| 400 | A | Main job; leader and a server killed | 2.1 s; drain 84 s |
| 400 | A | Main job; rack cut off | **Failed:** the drain had not ended after 300 s; no report |
| 400 | A | Leader killed, then paused | 1.3 s |
| 400 | B: rate follows latency; fewer keepalives | `queue`, `swap` three times, `idle` | Jobs at 93%; swaps 54 to 70 ms |
| 400 | B | `queue`, with the leader on the machine that had missed | Jobs at 96%; slowest call 3.0 s |
| 400 | B | Main job; rack cut off | **Failed:** the same timeout, although the drain was forced for the last 98 s; no report |
| 400 | C: slow destinations are replaced | Main job; rack cut off, twice | 2.3 s and 1.7 s; drains of 41 s and 56 s, without any back-off |
| 400 | C | Main job; one destination limited to 160 Mbit/s | **Failed:** the drain had not ended after 270 s; slowest call 3.0 s |

## Bottleneck 1: queued migrations took the leader from the clients

At 128 servers, 5,000 queued files made opens take 7 s. A limit on queueing and a rate per core
([control-plane-scale.md](control-plane-scale.md)) removed the stalls, but at 400 servers the jobs kept only 60%. Their reads
were as fast as before, and their opens went from 279 to 950 ms.

The wrong guess was the leader's CPU. Its profile at 128 servers was flat, and at 400 it used 2.1 of 8 cores. Its machine's
network was full: round trips to the followers took 27 to 37 ms instead of 2, and the interface dropped packets.
No limit derived from cores can see that.

The rate now follows the latency of a quorum round, which every client call waits for. It falls by 30% for each slow sample,
to a sixteenth at least, and rises by a thirty-second otherwise. Start times are reserved only 20 ms ahead; before, up to
1,024 migrations held times at the old rate.

| Build | Leader's machine | Median `stat` before and during | Jobs | Time for 5,000 files |
|---|---|--:|--:|--:|
| A | Slow | 70, 115 ms | 60% | 12 s |
| B | Fast | 15, 16 ms | 93% | 10 s |
| B | Slow | 24, 22 ms | 96% | 24 s |

The second row proved nothing, because the leader had moved, so the third was run on the first machine. B also sends fewer
keepalives, which lowered the baseline. The gain of the rate control alone is therefore not isolated; the doubled time shows that it acted.

## Bottleneck 2: a drain kept returning to one slow destination

Machines differ in speed. When the checkpoint's replica was sent to a slow one (20 to 25 MB/s), the migration backed off, and
retried the same server at growing intervals, with over 300 servers nearly idle. The rack cut was not the cause: the first
back-off came before it, and the run without a fault backed off too. One such drain ended as soon as the writers did.

A target that causes a second back-off is now abandoned like a failed destination, if another is suitable, up to four times.
A test in virtual time covers it. At full size the result is mixed:

- Both runs with a rack cut passed, but neither backed off, so they say nothing about the change.
- With a limited destination, that server was replaced 41 s after its first back-off. Then the other two destinations also backed
  off, at slowdowns of 34 to 35%. One of them was replaced when the migration had copied 6.0 of 6 GiB, its first back-off three minutes
  earlier, and the run timed out during the new copy.

Not tried: sparing a destination that is nearly complete, forgetting old back-offs, and measuring the slowdown against the whole
file's rate. The last may be the real fix: this job's writers each use one object, so the budget counted 35% where the file
would have lost about 1%. A job that waits for its slowest writer does lose the 35%, though.

Why the forced drain did not end within 98 s, at 7.8 of 8 GiB, is not known. Its destination took 16 to 24 MB/s, most of it mirrored writes
by estimate, and no server logged a warning about it.

## Left as it is

- The 4.7 s write at 40 servers had every server saturated by the checkpoint. It was not repeated at that size on a later build.
- Bandwidth per server falls at 128 servers as that of plain TCP does, so it was not pursued.
- An open by path costs the library one call per component. Those calls were most of the jobs' load on the leader.
