# Backups were ordered by the wall clock

**Found by.** A reviewer (a model), from the source.

**How it showed.** Beside a backup with a later time, as after a step back of the clock, no new backup became the newest. That order selects
the backup to restore, those to prune, and those that a restore has abandoned.

**Cause.** A backup's ID was the leader's wall time.

**Fix.** The metadata records the last ID, and each backup gets a higher one. A periodic backup first records the newest one in the tier.

**Test.** `a_backup_follows_those_from_before_a_step_back_of_the_clock`, which timed out without the fix. It renames a backup and changes no clock.

**Cost.** One or two log entries for each backup. Until the clock has caught up, a backup's name is later than its time.
