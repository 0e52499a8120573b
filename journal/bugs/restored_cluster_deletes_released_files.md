# The restored cluster deleted the only copies of released files

**Found by.** An independent tester (a model).

**How it showed.** The tier was configured anew after the backup. The restore listed the old location, called the released files
`deleted`, and exited with 0. After `tier configure`, the search for orphans deleted their copies.

**Cause.** Nothing but the backup knew the tier's location. The restore raised the last copy ID above the unseen copies, which
made them orphans.

**Fix.** Each disk's label has the tier's revision and a checksum of its location, so the restore asks for `--tier`. It also
records the last retained copy ID, and clears the queue of deletions: the restored cluster collects no copy from before the
restore. `--lost-tier` lets a restore finish without the tier, and a manifest in Glacier no longer stops it.

**Test.** `a_tier_that_was_configured_after_the_backup_must_be_named`, `a_copy_that_the_restore_has_not_seen_is_never_collected`,
`a_restore_without_its_tier_keeps_the_released_files_for_its_return`.

**Cost.** Copies that were garbage at the time of the loss stay until an administrator deletes them.
