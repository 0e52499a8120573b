# A short rollback of all metadata replicas is not noticed

**Found by.** The project's own documents had it as a limit.

**Symptom.** The directories of three paused replicas were copied. After one `mkdir`, the replicas were killed and started from the copies. The directory was gone, and `status` exited with 0. Without the copies, it stayed.

**Cause.** Only the replicas store a name. The storage servers witness the metadata's position with their next heartbeat, up to a second later.

**Fix.** None is possible. Take any protocol, and let S be the disks that it flushes before it acknowledges the `mkdir`. Compare two runs:

1. The client sends the request, and all machines lose power before any disk has flushed it. Nothing was acknowledged.
2. S flushes it, the client gets its reply, all machines lose power before another disk has flushed it, and S is rolled back to before the request.

Afterwards every disk has the same bytes in both runs, and no memory survives. The cluster must serve after the first run, which is an ordinary power loss, and
cannot have the directory, whose name is on no disk. It cannot tell the runs apart, so after the second it also serves without the directory. The proof holds for
every S, so a larger S only raises the number of disks that must lose flushed data together. Here it already takes a majority of the replicas.

Two changes would narrow the case without closing it, and neither was built:

| Change | Gain | Cost |
|---|---|---|
| Each reply waits until the storage servers have flushed its position. | A rollback of the replicas alone suspends the cluster, which still lacks the name. | A new leader starts with half of the servers, so with 400 it takes 201 flushes for each round of changes, behind their data queues. |
| Each client shows a new leader the position of its last reply. | The same, but only if that client still runs, and reports before the leader answers another one | Every failover waits for all sessions, or for their expiry. |

**Test.** The case `short_metadata_rollback_loses_names`.

**Cost.** None.
