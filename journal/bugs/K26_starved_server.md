# A storage server with a tenth of its CPU time stalls calls

**Not fixed.** One attempt shortened the detection, but not the slowest call. With [shorter link queues](../fault-stalls.md), the case ended at 5.1 s in two runs.

**Found by.** [The fault audit](../fault-audit.md#three-runs-with-saturation), finding 33.

**How it showed.** On one busy machine, with six servers whose links were saturated, the primary of a log was paused periodically:

| Running time | Time that the links need for the writes in flight | Slowest call |
|---|---|---|
| All | 2 s | 2.8 s |
| 20 ms of 0.2 s | 0.5 s; 2 s | 2.3 s; 3.0 s |
| 50 ms of 0.5 s | 2 s | 3.8 s |
| 80 ms of 0.8 s | 2 s | 4.3 to 5.7 s in seven runs |

**Cause.** The slowest calls are appends. Eight threads of a mount take turns, and each turn passes saturated links, so they need 2.5 to 3.8 s without a
fault. The server was avoided after 3.7 s, because it needed three late heartbeats and a fourth to report them, at one for each pause.

**Attempt.** The leader now counts two gaps of 0.6 s between heartbeats as slowness, and avoided the server after about 2 s. The slowest call still took
6.1, 7.1 and 5.5 s, on a loaded machine: the appends' queue, the detection and a failover of about 1 s add up. Acting on the first gap would
quarantine a server for every single pause. What remains is to shorten the appends' queue.

**Test.** The case `starved_server_stalls_calls` is the last row. It passes 5 s only in some runs.
