# A backup after a restore replaced an existing one

**Found by.** An independent tester (a model).

**Symptom.** After a step back of the clock and a restore, the next backup got the ID of one from before the restore.

**Cause.** An unreleased [fix](backup_order_follows_wall_clock.md) counted on from the restored backup's ID in steps of 1.

**Fix.** While the IDs are ahead of the clock, the step is the time modulo ten minutes. Two histories then repeat an ID once in 600,000 times.

**Second fix.** An abandoned backup could still have the highest ID, and nothing prevented an overwrite. `metadata backup` now first has the
leader record the highest ID in its destination. A complete backup refuses any other part or manifest.

**Tests.** `successors_of_a_backup_in_the_future_differ`, `a_backup_follows_those_in_its_destination_that_the_cluster_does_not_know` and
`a_complete_backup_is_never_overwritten`.
Each failed with its fix disabled.

**Cost.** A listing and a log entry for each backup, and a read for each part. The request `RecordExistingBackups` is new.
