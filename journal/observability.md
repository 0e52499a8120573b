# Observability

**Conclusion.** Clients count their own load and report it to the leader every 2 s; the counters take 0.2% of a mount's CPU
time. An evicted session ends like an expired one, because releasing its locks at once admits two holders. The Grafana
dashboard was never rendered.

**Problem.** An administrator of 400 servers and 3,000 clients had `status` and text logs. `status` grew to 30
lines with five metadata replicas. Nothing said who caused a load or held a lock, and a failing disk could log one
error per request.

One design was built for each part. The alternatives were rejected by the arithmetic given here, not by a run.

## Where load is counted

| Option | Verdict |
|---|---|
| Storage servers count by client and file | A server knows neither user nor job, so each request would carry them. `top` would merge 400 tables of up to 3,000 clients, and miss cache hits and metadata calls. |
| Prometheus labels for user, job and file | The number of series has no bound. |
| A field in the session renewal | The leader holds a renewal for up to 1 s, or answers at once, so the intervals are uneven. A retried renewal would need duplicate detection. |
| **Clients count, and report to the leader every 2 s** | At most 1,500 messages a second from 3,000 busy clients, and none from idle ones. At most 129 rows per client. |

Each handle has its own counters, so a read or write takes no lock. A table of the busiest files, chosen at open,
would have put a long checkpoint that opens during a burst of small files into the remainder for its whole life.
The handle instead lists itself on its first call of each interval, and the choice is made per report.

`perf` on a mount under 8 writers of 4 KiB (debug build, busy machine, 12,000 samples): the counters take 0.20% of
the mount's CPU, the duration histogram 0.17%, and all clock reads of the process together 0.70%. Throughput with
and without accounting was not compared.

With 3,005 sessions on one busy machine, `client list`, `client locks` (6,006 locks), `top` and `status` each took
61 to 91 ms, in one run.

## Finding the job

Reading `/proc/PID/environ` takes locks that the process holds during `execve` and page faults, and both can wait
for the mount. So one separate thread looks jobs up, no request waits for it, and a report reads the result late.
The cost is that a process which exits at once can stay without a job. The cgroup paths were tested as strings
only; no Slurm installation was available.

## Eviction

Storage servers fence by layout generation, not by client, and an evicted client may be cut off from the leader
while it still reaches them. Releasing its locks at once is therefore wrong: with `--defect skip-eviction-wait`
the simulator finds two holders that write the same counter value. Eviction instead commits a flag that refuses
further leases, and the session ends like an expired one. On real mounts the holder got `EIO` within a fraction of
a second, and its successor got the lock after 35.4 s.

A client that hears of its eviction could confirm it once its writes have timed out, which would cut the wait to
about 5 s. That is a second way to release locks, for a rare manual command, and was not built.

## Ports

Metrics on loopback by default would be of no use to a remote Prometheus, and readable by every user of a compute
node. They are off until one key names an address. Without a port each kind of node has ten, so the same
configuration file serves a machine with several nodes.

## Logs

The rate limit is per log statement, in the subscriber, so it also covers libraries and later statements. Opening
3,000 sessions logged 500 lines and one summary. That showed a gap: the line about an expired session had only its
ID, whose host may be among the suppressed lines. It now repeats the host.

## Not tested

Neither Debian nor conda-forge has Grafana, so the dashboard was never rendered. Each of its 22 queries returned
data from Prometheus 2.42 during a drain with a killed server. The page's 400 servers are copies of a real server's
entry; its 5,000 migrations are real.
