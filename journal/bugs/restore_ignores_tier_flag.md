# `restore_ignores_tier_flag`

**Found by.** An independent tester (a model).

**How it showed.** With disks of 0.3.0 and a backup from before the first `tier configure`, a restore ignored `--tier`, listed the released files
as `deleted`, and exited with 0.

**Cause.** Only the backup and the disks' labels could supply the ID of the archive, and without one there was no tier.

**Fix.** The restore takes the archive in `--tier` that has a backup of this cluster. It fails if there is none.

**Test.** `a_named_tier_is_used_although_no_backup_or_disk_records_it`

**Cost.** None. With such disks, the command still cannot ask for `--tier`.
