# SIGHUP did not replace the worker of a covered mount

**Found by.** An independent tester (a model).

**How it showed.** Without resending, a mount that had never had an open file kept its old worker.

**Cause.** No path led to the file system, and [the secret directory](detached_noresend_mount_never_reloads.md) was not open yet.

**Fix.** The first worker of such a mount opens it at once, if it runs as root.

**Test.** `own_calls::worker_of_a_covered_mount_is_replaced_without_resending`.

**Cost.** One lookup.
