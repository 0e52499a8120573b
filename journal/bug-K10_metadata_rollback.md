# A short rollback of all metadata replicas is not noticed

**Found by.** The project's own documents had it as a limit.

**Symptom.** The directories of three paused replicas were copied. After one `mkdir`, the replicas were killed and started from the copies. The directory was gone, and `status` exited with 0. Without the copies, it stayed.

**Cause.** Only the replicas store a name. The storage servers witness the metadata's position with their next heartbeat, up to a second later.

**Fix.** None. The change cannot be kept, because all of its copies are destroyed. It could be noticed only if every reply waited until enough storage servers had flushed its position: more than half, since a new leader starts with half of them. Each metadata change would then wait for those disks and stop with them, and the result would be a suspended cluster without the change.

**Test.** None.

**Cost.** None.
