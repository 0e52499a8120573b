# A storage server with a tenth of its CPU time stalls calls

**Not fixed.** No fix was tried.

**Found by.** [The fault audit](../fault-audit.md#three-runs-with-saturation), finding 33.

**How it showed.** On one busy machine, with six servers whose links were saturated, the primary of a log was paused periodically:

| Running time | Time that the links need for the writes in flight | Slowest call |
|---|---|---|
| All | 2 s | 2.8 s |
| 20 ms of 0.2 s | 0.5 s; 2 s | 2.3 s; 3.0 s |
| 50 ms of 0.5 s | 2 s | 3.8 s |
| 80 ms of 0.8 s | 2 s | 4.3 to 5.7 s in seven runs |

**Cause.** Not traced. In the audit, such a server was avoided late or never.

**Test.** The case `starved_server_stalls_calls` is the last row. It passes 5 s only in some runs.
