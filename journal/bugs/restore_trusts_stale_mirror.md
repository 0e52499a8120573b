# A metadata restore trusted a stale mirror of the tier

**Found by** an independent tester (a model).

**Symptom.** With `--tier` naming a mirror that was older than the backup, the restore exited with 0. A rewritten file had its old content, and released files counted as deleted.

**Cause.** Only the marker was checked, which is mirrored too.

**Fix.** If a location other than the recorded one has no copy as new as the backup's newest, any file may have a hidden copy, as with `--lost-tier`.

**Cost.** The same happens with another mount point of the tier itself, if the backup's newest copy was deleted and none was made since.

**What remains.** A mirror that is newer than the backup, but older than the last release. Detecting it needs the highest copy ID on the disks.

**Tests.** `a_symbolic_link_to_the_tier_is_no_mirror`, `a_mirror_that_is_older_than_the_backup_proves_no_file_unchanged_or_deleted`.
