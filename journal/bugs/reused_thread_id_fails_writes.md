# Writes failed in a process that had an earlier writer's thread ID

**Found by.** An independent tester (a model).

**How it showed.** Every `write` to an inherited descriptor gave `EINTR`.

**Cause.** The handle remembered the ID's earlier process, and the mount [cancels the writes of a process that is gone](killed_ring_write_lands_after_exit.md).

**Fix.** A thread that outlives its remembered process is looked up again.

**Test.** `reused_thread_id_belongs_to_its_new_process`.

**Cost.** One system call for each read and write.
