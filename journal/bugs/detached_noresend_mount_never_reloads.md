# SIGHUP did not replace the worker of a detached mount

**Found by.** An independent tester (a model).

**How it showed.** Without resending, an idle mount kept its old worker after `umount -l`.

**Cause.** The worker ends the reads of its session threads with `statfs` of the mount point, which no longer led to the file system.

**Fix.** It uses the descriptor of its secret directory, or else any process's mount point or directory in the file system.

**Test.** `own_calls::worker_of_a_detached_mount_is_replaced_without_resending`.

**Cost.** None for a mount that is attached.
