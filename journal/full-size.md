# Runs on 400 storage machines

**Conclusion.** No run that reported had a wrong byte or a failed call. The runs found two bottlenecks. Queued migrations
left the jobs 60% of their throughput, and 96% in a build whose migration rate follows the leader's latency. Drains timed out
on slow destinations, which replacing those did not fully solve; [hot-files.md](hot-files.md#one-object-of-many) has the
later rule.

**Problem.** Everything about scale was argued on paper or measured on one machine. [The last section](#the-results-of-010) describes the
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

## The results of 0.1.0

| Role | Virtual machines (AMD EPYC, Linux 7.3) |
|---|---|
| Storage | 400 in 20 racks as failure domains, and 20 more to add. Each has 1 core, 4 GiB and one 8 GiB target. |
| Metadata | 5 with 8 cores |
| Clients | 30 with 4 cores. Each has one mount and 100 library clients. |

The machines' network is a tunnel that uses their own cores, with round trips from 2 ms. A storage machine carries
about 50 MB/s in each direction, and machines differ in speed by up to a factor of 2. A flush takes under a millisecond.
So the rates say how the system scales, not what hardware delivers. The builds had no LTO, and slightly predate the
release. Every figure comes from [`stripefs bench`](../docs/user/cli.md#accepting-an-installation), started on each client machine:

```sh
stripefs bench /mnt/s --name run --count 30 --index $INDEX --clients 3000 FLAGS
```

### Main job

`--scenario checkpoint --writers 512 --size 64G --duration 20 --drain ...` writes a file of 32 stripes through the
mounts, among the skewed jobs. The drain starts at second 20, and 20 servers join at about that time. It moves 2 to 5 of the
file's 64 replicas. From about second 40 the writers read each record back before they overwrite it, which also
lowers their rate.

| Fault, at about second 40 | Before the drain | During it | Drain | Slowest call | Written and verified |
|---|--:|--:|--:|--:|--:|
| None | 1,655 MB/s | 1,517 MB/s | 147 s | 2.4 s | 258 GB |
| The leader loses power, and then a primary's machine is destroyed | 1,661 MB/s | 1,509 MB/s | 84 s | 2.1 s | 162 GB |
| A rack with 6 of the replicas is cut off for about 50 s | 1,826 MB/s | 1,644 MB/s | 56 s | 1.7 s | 131 GB |
| The same with 7, at second 55 | 1,813 MB/s | 1,666 MB/s | 41 s | 2.3 s | 107 GB |

![Checkpoint bandwidth and the longest call over time](scaling-main-job.svg)

A cut takes up to 11 s to reach all machines, so its first seconds are a partial partition.

### Control plane

| Flags | Figure | Runs |
|---|---|---|
| `--scenario swap` | From the swap's proposal until every object refuses the old generation | 54, 55, 70, 147 ms |
| | Until all 2,900 live holders have the new layout (includes the machines' clock offsets) | 139, 150, 333, 307 ms |
| | Until the leader has all their acknowledgements | 222, 210, 418 ms |
| | Stale requests of the 100 waking clients | 1,375 in all; each was refused, and its call then succeeded |
| `--scenario queue --files 5000 --file-size 256K --writers 256 --duration 15` | The jobs' throughput while the files move | 93%, 96% |
| | Time to move them; the leader's cores | 10 s, 24 s; 2.0, 2.1 |
| `--scenario open` and the others | Slowest open when 3,000 new clients open one file | 0.9 to 2.2 s in 8 runs |
| `--scenario open --duration 55` | Slowest call when the leader is killed; when the next one is paused | 1.2 s; 1.3 s |

The holders make no calls during the swap. The second `queue` run had a slower machine as the leader.

### Resources

These are the highest values among the nodes of a role, during the drains of the four runs above.

| Node | Cores | Messages/s | Memory | Connections | Descriptors |
|---|--:|--:|--:|--:|--:|
| Leader | 1.6 | 20,500 | 314 MiB | 3,923 | 3,950 |
| Follower | 0.5 | 2,300 | 157 MiB | 3,491 | 3,518 |
| Storage server | 0.25 | 1,200 | 82 MiB | 2,318 | 2,335 |

With `--scenario idle`, a client has 6 connections, and sends 1.6 requests a second to the metadata service and none to
storage servers. The leader then uses 0.7 to 0.9 cores. A library client's connections outlive `close` by their idle
timeout of 30 s, unless its process exits; back-to-back scenarios took the leader to 14,800 descriptors that way.

### Bandwidth

Each 8 servers have one client machine and 32 writers: `--scenario bandwidth --duration 6`, three times, and
`--scenario network --receivers N` once, between the same machines. With two copies, each receiver forwards its
input to another, as a primary does.

| Servers | stripefs in MB/s: median (range) | Share of linear | Plain TCP, two copies | Share of that | Plain TCP, one copy | Share of that |
|--:|--:|--:|--:|--:|--:|--:|
| 8 | 281 (272–321) | 100% | 396 | 71% | 519 | 54% |
| 16 | 508 (503–531) | 90% | 757 | 67% | 980 | 52% |
| 32 | 1,066 (1,062–1,125) | 95% | 1,501 | 71% | 2,443 | 44% |
| 64 | 2,172 (1,904–2,229) | 97% | 2,860 | 76% | 5,198 | 42% |
| 128 | 3,813 (3,427–3,924) | 84.9% | 5,125 | 74% | 9,025 | 42% |

![Write bandwidth by the number of servers](scaling-bandwidth.svg)

`bench/scaling_plots.py` draws both plots from `bench/results/scaling-*.csv`.

### Limits

- **A drain can outlast a checkpoint that never pauses.** A destination that is slower than the file's writes can make the
  migration [back off](../docs/operator/tuning.md#hot-files). Three further runs of the main job ended at their timeout of 270 or 300 s for that reason.
  Two of them had a rack cut off; they predate the replacement of slow destinations, and ended without a report. The
  third, with one destination limited to 160 Mbit/s, had no wrong byte, failed call or stall. All three counted each
  destination's slowdown in full. The present rule, which tolerates a moderate one in a wide file, has not run at this size.
  A replacement restarts that replica's copy, even if it was nearly complete.
- **The leader's network limits its calls.** With the slowest metadata machine as the leader, the median `stat` of a
  phase took up to 160 ms rather than 15 ms, while most of its cores were idle.
- **The simulated clients do not cache.** A mount in active use also renews its read leases 2.5 times a second. 3,000
  such mounts were not measured.
- **The data is small:** about 135 GiB in all copies, and one target per server.

## 100 million files

The state has 100 million files in 101,000 directories, with 164 million objects in two copies on 400 targets. One
file in 50 has 33 objects, and the others have one. `load` copies the rows that a file's real commands leave, and
writes them sorted without the Raft log, as in a fully compacted state. `scale` runs three real metadata replicas
and 16 library clients against it, and checks every lookup. Its 400 storage servers are stubs that store nothing.

The runs were built without LTO, and ran on one virtual machine with 32 vCPUs and one ext4 disk. Each replica
has 4 service threads. The replicas share their table files. Each column is one run:

- **Warm:** just after the load. The stubs listed no replicas, so no search for orphans ran.
- **Searching:** the new leader searches all targets for orphans. The page cache was not controlled, and the cause
  of the lower rates was not isolated. A later run with the search, on a busy machine, made 20,000 creates and
  47,000 lookups of recent files a second.
- **Cold:** the same, after the tables were evicted from the page cache.

| 512 calls in flight: calls/s (slowest call) | Warm | Searching | Cold |
|---|--:|--:|--:|
| Lookup of a uniformly random file | 25,000 (81 ms) | 5,400 (226 ms) | 3,100 (261 ms) |
| Lookup of a recent file | 76,000 (42 ms) | 15,000 (332 ms) | |
| Create | 26,000 (61 ms) | 9,900 (145 ms) | |
| Unlink | 17,000 (114 ms) | 9,200 (183 ms) | |
| Create and first write | | 1,600 (836 ms) | |

The leader's process took at most 1.1 GiB, of which 512 MiB are its block cache, and a follower's 0.2 GiB.

During each event, the 16 clients alternately look up random files and create new ones.

| Event: duration (slowest concurrent call) | Warm | Searching | Cold |
|---|--:|--:|--:|
| Start of all replicas, until the first answer | 0.5 s | 0.5 s | 2.8 s |
| `status`, median | 5 ms (24 ms) | 17 ms (133 ms) | |
| Drain of 820,000 replicas, until the first has moved | 114 ms (149 ms) | 254 ms (268 ms) | 240 ms (124 ms) |
| Restart of a killed follower, until it has caught up | 1.3 s (21 ms) | 1.6 s (81 ms) | |
| The same for the leader; calls wait for an election | 0.8 s (989 ms) | 2.2 s (965 ms) | |
| Catch-up from an empty disk, until the replica votes | 43 s (593 ms) | | |

A snapshot takes no time: it is the latest checkpoint's set of immutable files. A checkpoint writes only the
changes since the previous one, at most 256 MiB, in the background; it was not timed by itself. A new leader
searches each target for orphans in the background, with a fifth of one core for all of them.
