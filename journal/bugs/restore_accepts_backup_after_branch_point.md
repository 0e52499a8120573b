# `restore_accepts_backup_after_branch_point`

**Found by.** An independent tester (a model).

**How it showed.** A cluster was restored from the older of two backups, and a program wrote a file that was deleted between them. The next
restore took the newer backup, dropped the file, and exited with 0.

**Cause.** [The check](restore_accepts_abandoned_backup.md) compared only clusters, and the newer backup's cluster was an ancestor.

**Fix.** A backup is also abandoned if the next restore in the ancestry has used an older one.

**Test.** `a_backup_that_an_earlier_restore_has_skipped_is_refused`

**Cost.** To repeat a restore with a newer backup after the cluster has run takes that backup's own path, and exits with 3.
