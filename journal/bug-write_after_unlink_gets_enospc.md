# A write got ENOSPC just after the unlink that made room for it

**Found by.** An independent tester (a model).

**Symptom.** After the unlink of a full pool's only file, the next write got `ENOSPC` in 0.1 s. It succeeded 4 s later. 0.3.0 does the same.

**Cause.** By the source, a write waits only from the deletion of a replica on, which `has_recent_deletion` reports. Before that, the leader
waits for the report of the last close and for its next batch of orphans, and the controller knows nothing of the unlink.

**Open.** No fix was built. Setting `has_recent_deletion` from the unlink on would cover the gap, but an allocation waits for that flag without
a limit. One small unlink every 2 s would then turn `ENOSPC` into a hang. A fix must first bound that wait in the client.

**Test.** The expected-failure test `write_after_unlink_gets_enospc`.
