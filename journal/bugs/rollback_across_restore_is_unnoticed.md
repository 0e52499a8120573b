# Metadata directories from before a restore were accepted after it

**Found by.** An independent tester (a model).

**How it showed.** After a restore, all replicas started from their earlier directories. `status` was `ok`, a rename and a synced append were undone, and a read hung.

**Cause.** A restore changes the cluster's ID, and the leader discarded the position on a disk with another ID.

**Fix.** A registration carries each disk's list of restores. The position counts if that list continues the leader's own, and a file references the disk.

That missed the directories of a restore that a repeated one has abandoned, because neither list continues the other. So a restore also
records the highest epoch that it has seen, and which targets have reported. If one of those later has another cluster's position and a higher
epoch, that cluster has used it since. A server that returns from an abandoned restore has not reported, and suspends nothing.

**Tests.** `a_referenced_disk_that_has_joined_a_later_restore_proves_a_rollback`, and `the_directories_of_another_restore_are_a_rollback`, which
timed out without the second fix.

**Cost.** The wire format has changed, and the metadata has one more row.
