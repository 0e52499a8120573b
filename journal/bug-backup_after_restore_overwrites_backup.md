# A backup after a restore replaced an existing one

**Found by.** An independent tester (a model).

**Symptom.** After a step back of the clock and a restore, the next backup got the ID of one from before the restore.

**Cause.** An unreleased [fix](bug-backup_order_follows_wall_clock.md) counted on from the restored backup's ID in steps of 1.

**Fix.** While the IDs are ahead of the clock, the step is the time modulo ten minutes. Two histories then repeat an ID once in 600,000 times.

**Test.** `successors_of_a_backup_in_the_future_differ`.

**Cost.** Until the clock has caught up, an abandoned backup can have the highest ID. A restore refuses it, and the newest must then be named.
