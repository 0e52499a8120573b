# Metadata directories from before a restore were accepted after it

**Found by.** An independent tester (a model).

**How it showed.** After a restore, all replicas started from their earlier directories. `status` was `ok`, a rename and a synced append were undone, and a read hung.

**Cause.** A restore changes the cluster's ID, and the leader discarded the position on a disk with another ID.

**Fix.** A registration carries each disk's list of restores. The position counts if that list continues the leader's own, and a file references the disk.

The directories of a restore that a repeated one has abandoned are still noticed only once a replica has been allocated. A server that returns from an abandoned restore can have the same label, and must not suspend the cluster.

**Test.** `a_referenced_disk_that_has_joined_a_later_restore_proves_a_rollback`.

**Cost.** The wire format has changed.
