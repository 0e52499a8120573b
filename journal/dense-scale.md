# 6,000 clients, 12,000 targets and a billion files

**Decision.** One leader keeps all of its work. With 6,000 caching clients and 12,000 targets it used 1.6 cores for renewals and heartbeats, and 2.5 when all
clients started. A new leader served after 1.6 s. **Missed:** the last acknowledgement of a swap took 1.4 s against a goal of 1 s, and 6,000 simultaneous
creates on 12,000 targets timed out.

**Problem.** The largest run had 3,000 clients that cached nothing, and one target in each server.

**Method.** [scaling.md](../docs/operator/scaling.md#control-plane) has the commands and the final figures. Every figure is a single run on a machine with a load
average of 140 to 230 on 32 vCPUs. By `schedstat`, the leader's threads waited for a CPU twice as long as they ran. One step took 1.7 s, 10 s and 14 s in three runs of
one build, so only counts, memory and large factors mean much. The changes were measured together.

## Changes

| What grew | Change | Before | After |
|---|---|---|---|
| Each release of a lease woke every waiting change, which visited all leases of its files under one lock: clients cubed. | A change waits for the holder with the last deadline. | 6,000 creates in one directory: 21 s with 5,193 errors, and 7.8 s | 4.4 s |
| Each held renewal had the future of the largest request. | The other requests are boxed. | Leader after the opens: 550 to 660 MiB; after the creates: 1.8 and 3.5 GiB | 240 to 330 MiB; 0.8 and 1.0 GiB |
| Each writer's grant visited all page leases of the file. | They are ordered by generation. | From the source | Not measured |
| `ok-to-stop` listed all targets for each file. | The best target of each domain is found once for 4,096 files, and four such batches run at once. | 1.3 s and 6.8 s for 16,000 and 82,000 replicas | 0.15 s and 1.0 s |
| `fsck` read a record for each replica, in random order, to find the coded files. | One pass over the records in stored order | 24 to 29 µs for each replica | 5.4 µs for each file |
| `fsck` and the search for orphans looked up each stored replica. | Scans of an adaptive length | 14 and 11 µs for each replica, with the stub's listing | 8.0 and 8.5 µs |
| Five times a second the leader copied the cluster map, and sought retired replicas on every target. Four times a second it read all targets for the membership summary. | No copy, one seek for each target that has such replicas, and rows that are kept until the membership changes | From the source | Not isolated |
| One command recorded the heartbeats of all targets. | 1,024 in each | From the source | Not isolated |
| A new leader fetched a page of replicas from every target at once, and held them all. | 64 at a time | From the source: 12 million rows | Not measured |

## Wrong guesses

- The leader stopped at about two cores in every overloaded step, which looked like a lock. Its profile was flat, and it was waiting for CPUs.
  The benchmark now gives the replicas CPUs that its own clients do not use.
- An idle server with 200 targets seemed to need 42% of a core, by extrapolation. It needs 11%, with 1,595 threads, and both grow linearly. A shared pool of threads would let
  one hung disk delay the others, so the threads stay.
- The first script for separate machines hung. Its process held descriptors on paused mounts, and each child then blocked in `close` before its `exec`.
- `metadata_benchmark scale` no longer started, because it made a call before its servers had confirmed the leader's state.

## Rejected, from the source

| Option | Why |
|---|---|
| Renewals through other nodes | They take 40% of a leader with four cores, and 20% of the recommended eight. |
| A lease poll of 600 ms | It saves a quarter of the requests, but leaves 225 ms for two round trips before the caches lapse. |
| `ok-to-stop` from counters alone | Whether a file has space for a replacement depends on its copy count and its size, which no counter has. |
| Rarer records of heartbeats | A new leader would miss more rollbacks of disks. |

## What remains

- An overloaded leader gets more load: each waiting call probes it, and each client searches the followers twice a second.
- A new coded file's plan visited all candidates when this was measured, and each tick sums all targets under the lock that placement needs.
- Any change of the metadata makes every disk write its label, four times a second, and the leader then records all their counters. With 12,000 targets and
  100 busy clients, each follower used 13% of a core.
- Each finished check of a restarted target reloads all targets. With 600 targets that did not show.
- The leader's cost of a drain is unchanged. Its profile has no function above 7%, and the pacer bounds the rate at 100 migrations a second for each thread.
