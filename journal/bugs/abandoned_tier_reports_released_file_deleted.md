# A restore listed released files with abandoned copies as deleted

**Found by.** An independent tester (a model).

**Symptom.** After `--abandon-copies`, a backup and a restore, such a file was `deleted` instead of `damaged`. 0.3.0 does the same.

**Cause.** `is_copy_deleted` took a missing copy in a tier that can be listed for a deletion.

**Fix.** `--abandon-copies` stores the tier's revision and the last copy's ID in the new location. A file whose missing copy is among those is
`damaged`. If the backup is older than that revision, so is each file without replicas and copies, as with `--lost-tier`.

**Test.** `a_released_file_whose_copy_was_abandoned_is_damaged`.
The test failed with its fix disabled.

**Cost.** One object in the tier, and the request `ProbeReplacementTier`. Such a file is also `damaged` if it was deleted after the backup.
0.3.0 stored no such object, so a cluster whose copies it abandoned must repeat the command.
