# The metadata leader's load

**Decision.** A mount has one periodic call, whose leases count from the end of its hold. The leader starts heartbeats and polls before all other
requests, and bounds the wait of those. Renewals do not go through other nodes.

**Problem.** With 3,008 active mounts the leader got 14,000 calls a second and [was saturated](time-at-full-size.md#what-stands-in-the-way). A mount renewed its
read leases every 0.4 s and its session every 0.5 or 1 s, and had five more periodic calls. A late reply caused probes, and a busy leader handed over.

**Method.** Real processes on a quiet machine with 32 cores, builds without LTO, and the start (4230ade4) alternating with e1a3f815. Four loads ran at once on
separate CPUs. The poll and the admission were measured together there. Nothing was run with 3,008 mounts.

## Renewals

| Option | Calls a second of an active mount | Result |
|---|--:|---|
| Before | 4.8 to 5.9 | |
| One poll, with leases that count from its request | 2.5 | A lease of 1.5 s must cover two holds. A longer one would lengthen every wait for a dead client, and a new leader's. |
| One poll, confirmed by a quorum at the end of its hold | **1.25**; 1 if idle; 2 under a job's rate limit | Chosen. The reply says when the lease began, so it covers one hold, and the margin stays 0.6 s. |
| Renewals through followers | The same, on three machines | Not built. A follower must learn each recall before it extends a lease, so every change would wait for followers, or for a dead one's leases. The followers' CPUs are also the reserve for an election. |
| Renewals through storage servers | The same, in about 400 batches | Not built. It adds a hop to each recall, and a saturated or dead server would end the caches of its mounts. Reconsider it above about 20,000 mounts. |

The reply also has the cluster version, and a digest that replaces the queries for the replicas' addresses and the revoked names.

| 400 mounts that each make one `stat` in 10 s | Before (one run) | After (three runs) |
|---|--:|--:|
| The leader's cores | 0.33 | 0.14, 0.20, 0.16 |
| Slowest call with 0.09 cores for each replica | 22.6 s | 0.9, 1.7, 1.2 s |
| Transfers of the leadership | 8 | 0 |

**Costs.** A dead client's leases and session end up to 1 s later, because its last poll is still answered. No change waits longer than one lease, as before.
A recall that follows another reply within 20 ms waits for the next poll. An early reply needs a quorum round, unless there has been one since the poll's arrival.

## Overload

| Option | Result |
|---|---|
| A limit on the requests in progress | Rejected from the source. Requests wait for recalls, locks and a new leader's grace period, so those that wait would block the ones that they wait for. |
| A limit on the work that is ready to run: 64 requests that wait for a thread or a read | Chosen. Connections take turns, and a request that has not started after 2.5 s is refused. |
| Refusals alone | In the simulator, the repetitions of all waiting calls kept the load up after its cause. A client now repeats four refused calls at a time, which does not suffice there. |
| No transfer in a term's first minute | Rejected: a leader that is starved in that minute would stall the cluster. It stays only if it has a backlog, and at least half of its earlier CPU time. |
| No ticks of the failure detector while the leader is slow | Not needed once heartbeats go first, and it would keep a dead server during an overload. |
| One layout for concurrent refreshes of a file | Not built. Each grant has its own lock, capability and read source, and the queue bounds their cost. |

`leader_overload`, an example of the crate `rpc`, listed a directory of 200 files from 200 connections, for 15 s at twice the highest rate of a preceding ramp. Each replica had one CPU,
and five mounts wrote small files that five others verified.

| | Before | After |
|---|--:|--:|
| Peak, listings a second | 2,376, 3,287, 3,481 | 2,950, 3,078, 2,715 |
| Completed within 5 s in the last 10 s, relative to the peak | 76%, 39%, 21% | 94%, **64%**, 93% |
| Until no listing failed, after the overload | Over 8 s | 3 s |
| Slowest call of the mounts | 23, 23, 37 s | 1.1, 1.6, 1.4 s |
| Elections, and servers counted as down | 0 | 0 |

In the run with 64%, the machine's CPUs waited 56 s for the host's, against 0.6 and 8.6 s. The peaks are single seconds, and do not show what the queue costs.

**Cheap queries.** With an empty directory, reading a request costs about as much as answering it, and the queue cannot save that. In one run each on a busy machine,
the old leader completed 17,700 of 28,000 listings a second, and the new one 9,700 of 34,000, without a recovery in the next 8 s. The mounts' slowest calls took 22 and 25 s.
The simulator [shows the same](bugs/overloaded_leader_gets_more_requests.md), and there the queue lowers the throughput. Only the senders can remove that load. A fixed limit on a client's
queries would slow one client with many threads, so the limit starts with the leader's backlog, and depends on the number of waiting clients.

## The first write of a shared file

The first eight mounts that open a file for writing hold page leases of the leader, and every writer waits until those have moved to a coordinator. With an idle leader
the first write of 64 mounts took 0.07 to 0.18 s, so the 1.4 s on 400 servers were calls to a saturated leader. In virtual time, with a delay on each call, there were five in sequence:

1. The allocation revoked the layouts, and that reply left just before the recalls.
2. The next poll fetched the recalls.
3. The holders fetched the layout, and returned their read leases.
4. They woke their polls, and
5. acknowledged with the next ones.

A revocation now waits 5 ms for its recalls, and the acknowledgement is a request of its own.

| Delay of each call to the leader | None | 3 ms | 100 ms | 300 ms |
|---|--:|--:|--:|--:|
| Median first write of 64 mounts, with the poll alone | 53 ms | 67 ms | 594 ms | 1,578 ms |
| With both changes | 32 ms | 66 ms | 357 ms | 1,159 ms |

Other orders of the opens leave four. The remaining calls could go only if those mounts inflated their size from the open on, which is a weaker answer, or if an open allocated objects, which would fix the striping before the first write.

## Wrong guesses

- Recording a poll's job rows twice seemed harmless, and [reverted newer ones](bugs/held_poll_reverts_job_statistics.md).
- Polls that ended on a grid of 25 ms still cost 0.24 cores for 400 mounts on a busy machine, and without the admission the leader handed over nine times. Half of the profile
  was system calls and context switches. The grid is now 100 ms.
- Rounding the hold down to that grid gave 1.43 calls a second, because the clock's rate error takes 40 ms of it.
- The jitter first drew from the random numbers that place files in virtual time, and two tests failed. They fail on some placements without it too:
  `a_closed_coded_file_survives_the_rollback_of_all_disks` with the placement seeds 3 and 4, and [one that was known](upgrade-tests.md#placement-seed).
