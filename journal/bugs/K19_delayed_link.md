# A link with a round trip above 1 s carries no call

**Not fixed.**

**Found by.** Known from the design for delays above 2.3 s. An independent tester (a model) showed it at 600 ms each way.

**How it showed.** A write through the link did not finish in 60 s.

**Cause.** From the source: the transport abandons a connection attempt after `SILENCE_TIMEOUT`, which is 1 s, so such a link counts as
cut. At a round trip near 4 s, the deadline of a write would also expire before it arrives.

**Why it remains.** Both timeouts are what bounds a failover to 5 s. A fix needs timeouts and lease durations that follow each link's round
trip. The documented limit is corrected.

**Attempt.** A client kept connecting for 9 s, and added each connection's round trip to its silence timeout. It was dropped, because a mount that keeps its leases through such a link stalls the healthy ones:

| Delay each way | Call | Before | With the attempt |
|---|---|---|---|
| 600 ms | Write on the delayed mount | Hangs | 5.9 s |
| 1,200 ms | The same | Not run | 10.7 s |
| 2,500 ms | The same | Hangs | Hangs |
| 600 ms | [Appends on another mount](appends_stall_beside_slow_idle_reader.md) | 4.1 s | 11.7 s |

No write can pass a round trip of over 4 s: its deadline counts from a reading of the server's clock, and must end within the 4 s for which the exit of a killed process waits.
