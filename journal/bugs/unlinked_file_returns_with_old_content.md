# An unlinked file returns with the content of its dirty copy

**Found by.** The restore's design had it as a limit. An independent tester (a model) showed it on real processes.

**Symptom.** An archived file is overwritten after the metadata backup, and unlinked. If its replicas are deleted and its copy is not, a restore gives it
its name and the copy's content, lists nothing, and exits with 0.

**Cause.** A release leaves the same disks and the same tier. The copy was deleted 2 to 4 s after the file, and the replicas at once.

**Partial fix.** The leader deletes a dirty copy before the file. It waits 2 s for that, and then deletes the file anyway.

**What remains.** The tier fails or takes longer, or the copy still backs a running restore from the tier. By the source, a server that was down since
before the last write has the same effect if the restore lacks the other member of its write set.

| Alternative, compared on paper | Why not |
|---|---|
| Wait for the tier without a timeout | An outage of the tier would keep a full pool from freeing space, and writers wait for the space of unlinked files. |
| List each file that has only a copy | That is every file that was released since the backup. |
| Mark each release in the manifest | The file can be restored, written and unlinked after that mark. |
| Keep one empty replica with a last label until the copy is deleted | It would work, but needs a new state of replicas and of their deletion. It was not built. |

**Test.** `a_dirty_copy_is_deleted_before_its_file_unless_the_tier_fails`, and the expected failure `unlinked_file_returns_with_old_content`.
