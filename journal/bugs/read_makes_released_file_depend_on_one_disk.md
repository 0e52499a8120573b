# A read makes a released file depend on one disk

**Found by.** An independent tester (a model).

**Symptom.** A released file was read while only one server was up. After the loss of that disk it gave `EIO`, although the tier had every
byte.

**Cause.** An earlier fix gave such a restore a writable write set of one member, in order to commit its backing. The loss of that member
counted as the loss of the object.

**Fix.** Reads [no longer need that commit](restore_without_spare_domain_hangs_reads.md), so the write set is read-only from the start,
and new replicas can replace it.

**Test.** `a_released_file_survives_the_loss_of_the_only_server_that_has_read_it`, which failed without the fix.

**Cost.** None.
