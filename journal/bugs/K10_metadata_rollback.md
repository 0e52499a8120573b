# A short rollback of all metadata replicas is not noticed

**Found by.** The project's own documents had it as a limit.

**Symptom.** The directories of three paused replicas were copied. After one `mkdir`, the replicas were killed and started from the copies. The directory was gone, and `status` exited with 0. Without the copies, it stayed.

**Cause.** Only the replicas store a name. The storage servers witness the metadata's position with their next heartbeat, up to a second later.

**Fix.** None is possible within the replicas. After the rollback, every disk of the cluster is in a state that it also has after a power loss just before the `mkdir`. The cluster must start from that state unaided and without the directory, so it does the same here.

Only a copy of the change, or of its position, on other disks would tell the two apart. Each reply would have to wait until more than half of the storage servers had flushed it, since a new leader starts with half of them. With 400 servers that is 201 flushes in each round of changes, behind their data queues. A position would only turn the loss into a suspended cluster that still lacks the change. That was not built.

**Test.** The case `short_metadata_rollback_loses_names`.

**Cost.** None.
