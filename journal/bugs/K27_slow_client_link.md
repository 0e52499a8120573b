# Writes of a saturated client stall when its link becomes slow

**Not fixed.** With [other targets for the link windows](../unequal-clients.md#open), the case still took 5.1 and 5.9 s, and with [shorter link queues](../fault-stalls.md) 4.4 and 5.4 s.

**Found by.** [The fault audit](../fault-audit.md#three-runs-with-saturation), finding 34.

**How it showed.** On one busy machine with six servers, for 20 s each:

| Fault | Threads that write 1 MiB | Slowest write |
|---|---|---|
| The client's link falls to 150 Mbit/s | 24; 32 | 3.7 s; 3.2 s |
| The same, while the file is restriped and migrated | 40 | 14.1 s, and 2.0 s without the fault |
| A server's link of 50 Mbit/s loses 5% of its packets, without and with 50 ms of delay | 52 | 2.5 s; 3.6 s |
| The latter, while the file is restriped and migrated | 48 | 6.2 s, which [those copies also cause alone](K28_background_copies.md) |

**Cause.** Not traced. The slow link carries the 40 writes once in about 3 s, so a write that each new generation makes the client send again would explain the second row.

**Test.** The case `slow_client_link_stalls_writes` is the second row. It passed 5 s in five of five runs.
