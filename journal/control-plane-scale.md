# The control plane at 400 servers and 3,000 clients

**Conclusion.** On one machine, one leader served 400 servers and 3,000 clients, after fewer keepalives, queued handshakes
and a bounded placement search. The slowest of 3,000 simultaneous opens fell from 3.2 to 0.6 s. The leader misses its goal of
2 cores during mass migration, where it used 3.6.

**Problem.** The largest test had 200 clients and 8 servers. The target has 3,400 nodes on one metadata leader, and
a run on that many machines is too expensive to debug on.

**Method.** `crates/bench/examples/control_plane_benchmark` runs five real metadata replicas, 20 processes with 20
storage servers each (disks in memory) and 30 processes with 100 library clients each, all over TLS on one 32-core
virtual machine. A rack has one thread, so steps that keep storage servers busy are slower than on 400 machines. A
thread wake-up costs 100-180 µs here, which is most of a lightly loaded process's CPU time.

## Results

Each figure is one run. Both columns had the machine to themselves, except where marked. `thread_count` was 2 before and
4 after, and other parts of the product changed in between, so the columns show the state, not the gain of one change.

| Step | Before | After |
|---|---|---|
| 3,000 new clients open one file: slowest call | 3.2 s, and 6 servers taken for down | 0.6 s, none |
| Idle leader, in cores | 1.05 | 0.86, with activity and membership reports added since |
| The same with caching clients (`thread_count` 2) | 1.73 | 0.6 once their leases have expired (busy machine) |
| Swap with 100 of 3,000 holders paused: all objects refuse the old generation | not observable | 110 ms |
| The same: all 2,900 live holders have acknowledged | not observable | 347 ms |
| 3,000 clients create and write a file: slowest call | 3.0 s | 1.7 s |
| Create and migrate 5,000 files under 6,000 calls a second | unfinished after about 30 s | 16 s; slowest call 1.0 s; leader at 3.6 cores |
| Add a rack and drain one (295 replicas): slowest call | not run | 0.7 s (busy machine) |
| Stop a rack for 5 s: slowest call | not run | 1.1 s (busy machine) |
| Stop the leader and a rack together: slowest call | not run | 3.3 s (busy machine) |
| Leader's memory, descriptors and threads after the opens | 150 MiB, 3,976, 146 | 124 MiB, 4,023, 48 |
| `GetStatus` after a step | 3-208 ms | 2-22 ms |

The leader misses its goal of half of 4 cores in the migration step. The clients' calls alone took 1.6 cores.

With a load average of 65-80 from other work, the leader got about 1.1 cores, little more than the renewals of 3,000
caching clients need. 3,000 simultaneous creates then took up to 17 s, and 1,161 of them failed with a retryable error.
No session expired and no server was taken for down. The profile showed no hot function, and the earlier
build did not finish this step within 27 s under similar load either. The step was not repeated with caching clients on a
quiet machine, so starvation is the likely cause, not a proven one.

## Bottlenecks

Most changes were measured only together. Where a row has a figure of its own, it is a count or a profile share.

| What grew | How it showed | Change |
|---|---|---|
| Keepalives: five a second for each held renewal | 15,000 packets a second from an idle leader (calculated) | Renewals are polls, which get none. A poll that is 1.25 s old asks for one. |
| Keepalives after 100 ms of waiting | 22% of the leader's profile while 3,000 creates waited: slowness added load | The first one follows after 0.4 s. A partly received packet still gets one at once. |
| Quorum rounds of renewals ran back to back | Followers at 19% of a core with caching clients, 3% without | Held renewals share one round every 25 ms. |
| Lease renewals of idle mounts: 7,500 a second | Leader at 173% of a core instead of 105% | After 15 s without use, one request every 5 s: 600 a second. |
| Handshakes ran in arrival order on Raft's threads | Six servers taken for down when 3,000 clients connected | Clients queue for 16 admissions and get padding meanwhile. Servers skip the queue. Clients' connections have their own threads. |
| A leader change started 3,400 handshakes on each follower, then six probes a second from each node | By reading | Standby connections, and probes that a replica holds until it wins. |
| Timers overtook queued heartbeats | By reading tokio's scheduler; it may share the blame for the six servers | Each tick passes through the queue in which heartbeats wait. |
| Placement visited every target for every replica, with five tree lookups each | At least 15% of the leader's profile while it created files | A choice compares 64 targets of a stored ring, and the maps are hashed. |
| 500 migrations a second, whatever the leader's size, and no limit on queueing them | 383% of a core on a leader with two threads | 100 a second for each thread, at most 800. Queueing gets four times that. |
| Each call that waited 0.5 s sent its own probe | By reading | No probe while other replies arrive. |
| An acknowledgement of a revocation waited for the held renewal | By reading: up to 1 s | The grant of the new layout ends the hold. |
| A server that died with the leader was down 3 s after the election | By reading | 1.6 s after most servers have found the leader. |
| Every server that came or went woke every file's reconciler | By reading | At most 10,000 wake-ups a second on average. |
| Blocking reads started up to 512 threads | 146 threads | At most 32. |
| A process with 100 clients can want 100 x 400 x 5 sockets | By calculation, against a limit of 20,000 | The longest idle connections are closed at 3/4 of the limit. A write's clock query shares its connection. |
| Each change that waited for a directory's 3,000 leases looked up every holder at every acknowledgement | By reading; 3,000 creates took no longer with leases than without | Sorted leases, and no lookup for a recalled one. |

## Wrong guesses

- Bounding the placement search alone left it at 19% of the profile of a migration. The tree lookups were the cost.
- Removing the renewals' keepalives saved much less idle CPU time than packets. Waking threads dominates, and that
  cost per request falls as load rises.
- A second Raft term in some runs looked like an election under load. It is the start-up probe's fence, 0.3 s into the run.

## Left as it is

- All locks of a file are one row, so a lock call costs 0.3 ms with 3,000 holders. All of them lock within 1.1 s.
- Sessions renew every second. A longer hold would save 2,400 requests a second, but would delay the release of
  layout locks and the recovery after a leader change.
- Heartbeat counters are one command every 250 ms, with a row for each target that has written. It did not show in
  any profile at 400 targets. It was not measured at 4,800.
- A migration's destination is a random server, so many small migrations open connections between many pairs.
