# A release let removed servers serve old bytes

**Found by.** An independent tester (a model).

**How it showed.** Both servers of an archived file and one mount were cut off from the metadata replicas. After `server remove
--force`, a release and a write, that mount read the old bytes.

**Cause.** The release drops lost objects without a freeze, and the two removed members still confirmed each other's reads.

**Fix.** The release first asks the primary of each lost object, and is refused if that still serves it.

**Test.** `a_release_is_refused_while_removed_servers_still_serve_the_file`.

**Cost.** Such a release takes up to 1 s longer.

## Servers that the leader cannot reach either

For them and their mount the partition looks like an outage of the metadata service, in which reads continue without a time limit. For the
leader they look dead. So no design has all three of: reads that continue in any outage, a recovery that needs nobody's word, and no old bytes.

| Option | Result |
|---|---|
| The 8 s lease of read-only write sets for all reads, and a release that waits 12 s | Built. All 481 system tests that ran passed, so none checked the promise for outages. The new `a_whole_write_set_serves_reads_while_no_node_reaches_the_metadata_service_for_minutes` fails with it. Dropped. |
| That lease only for archived files | Not built. Jobs restart from archived checkpoints, and would stall 8 s into every outage. Each archive and each first write would need a new epoch. |
| A lease that more than half of the storage servers renew in an outage | Not built. Reads would stop in an outage with half of the servers down, and the bug would remain when most servers are cut off. |
| **The release waits out the sessions** | Chosen. It costs nothing in an outage, needs no new format, and covers old mounts. |

**Second fix.** Old bytes need a reader, and the leader knows who has the file open. If the removed servers may still run, the release needs a renewal from each
such session within 5 s, and is otherwise refused with the session's number. An expired session counts for as long as its files are retained, which is a day.

**Test.** `a_release_is_refused_until_a_client_that_may_reach_the_removed_servers_returns_or_is_evicted`.

**Cost.** If a client has died together with the servers, the recovery of its open files needs `client evict`, or waits for a day.

**Not fixed.** A mount that still runs when it is evicted, or whose retention ends, reads the old bytes; `partitioned_removed_servers_serve_old_bytes` shows the first. By the source,
so does a mount that reaches both the leader and those servers, if the revocation of its layout takes longer than another mount's first write.
