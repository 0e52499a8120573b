# Discarding two seconds of flash destroyed every old file on the disks

**Found by** an independent tester (a model).

**Symptom.** Two of three servers lost power and their flash, and the operator deleted `needs-flash`. 7 to 12 of 30 files that had been closed
long before gave `EIO` for good. `status` counted too many degraded objects, and `wait` did not end.

**Cause.** A counter that was lower by one batch made the disk unreliable for all earlier epochs, and an object without a reliable member counted as lost.
The check after a rollback waited for new epochs of lost objects, so all of the disk's replicas stayed degraded.

**Fix.** If a write set has no other member, the leader [asks each rolled-back disk](../rolled-back-disks.md) whether its replica has the generation of the seal.
The check skips files with a lost object.

**Test.** In `failures::rollbacks`: `a_closed_file_survives_the_rollback_of_all_disks_or_of_its_last_one`, `a_closed_coded_file_survives_the_rollback_of_all_disks`,
`a_lost_object_does_not_keep_intact_ones_degraded` and `no_rollback_of_all_disks_gives_old_bytes`.

**Cost.** One call for each such replica. While its server is down, calls on the file wait instead of failing.

**Open.** A file that was not sealed at the rollback is damaged even if its last write was long before
(`an_idle_open_file_survives_the_rollback_of_all_disks`, expected to fail). The design entry has the reason.
