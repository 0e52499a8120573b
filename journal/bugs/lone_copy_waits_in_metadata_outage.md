# Reads of a lone copy wait in a metadata outage (limit)

**Found by.** Known as the cost of [the lease of a read-only write set](removed_server_serves_stale_reads.md).

**Symptom.** One of two storage servers is down, and so is the majority of the metadata replicas. After 8 s, reads of the surviving copies wait.

**No fix is possible** while a dead server can be removed. Let S have the lone copy, and C be a client that reads from it. Consider two runs:

1. The other storage server and the metadata majority are down.
2. S, C and any metadata minority are cut off from them. An operator removes S, which does not answer. The other server returns, and another client's write is acknowledged there.

S and C receive the same messages in both. A read that returns in the first run returns old bytes in the second. The second cannot be forbidden: the leader cannot tell it from
a run in which S is destroyed, and there the file must become writable again. So S must stop within a time for which the leader waits.

| Option | Why not |
|---|---|
| Continue while the majority's ports refuse connections | A firewall that rejects packets gives the same answers in the second run. |
| Renew the lease at a surviving replica | It can be on the minority's side. Two replicas of five cannot stop the other three. |
| No lease, and trust the operator that a removed server is off | That was the earlier bug: a wrong answer instead of a wait. |
| A longer lease | It moves the wait, and delays each write after a removal or a failed disk by as much. |

**Test.** The expected-failure test `lone_copy_waits_in_metadata_outage`.
