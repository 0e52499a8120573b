# An unlinked file returns with the content of its dirty copy

**Found by.** The restore's design had it as a limit. An independent tester (a model) showed it on real processes.

**Symptom.** An archived file is overwritten after the metadata backup, and unlinked. If its replicas are deleted and its copy is not, a restore gives it
its name and the copy's content, lists nothing, and exits with 0.

**Cause.** A release leaves the same disks and the same tier. The copy was deleted 2 to 4 s after the file, and the replicas at once.

**First fix.** The leader deleted a dirty copy before the file, but waited only 2 s for that, and skipped a copy that backed a running restore.

**Fix.** The file is deleted only after all of its stale copies, without a timeout. Until then a restore finds its replicas, and returns its last content.
Such files have their own queue, so the tier delays no other deletion. The simulator now reads unlinked files too, and showed more stale copies than the dirty one:
a replaced copy that awaits its deletion, and one that an earlier restore has left in the tier. From version 5, two tables index both kinds by file.

| Alternative, compared on paper | Why not |
|---|---|
| List each file that has only a copy | That is every released file. |
| Mark each release in the manifest | The file can be restored, written and unlinked after that mark. |
| Keep one empty replica with a last label until the copy is deleted | It frees the space sooner, but needs a new state of replicas and of their deletion. |

**Cost.** Such a file keeps its space during an outage of the tier, so a write to a full pool gets `ENOSPC`. Its inode is
[deleted first](undelete_after_election_returns_unreadable_file.md).

**Not the same bug.** A file without data in the backup returns like that, because its deletion leaves the disks and the tier as if it had never been written.
[A stale replica](stale_replica_revives_unlinked_file.md) can still return an earlier content.

**Test.** `a_file_with_a_stale_copy_is_deleted_only_after_that_copy`, and `a_copy_that_a_restore_leaves_in_the_tier_is_deleted_before_its_file`. On real processes, 0.4.0
returned the old content, and the fix the last one.
