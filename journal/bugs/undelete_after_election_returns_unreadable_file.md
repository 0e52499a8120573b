# `undelete` returns an unreadable file after an election

**Found by.** An independent tester (a model).

**Symptom.** The leader deleted the backing of a removed file, and died. Its successor put the file into the trash, and `undelete` returned it.

**Cause.** Only the leader's memory barred an undelete or an open between the tier's deletion and the file's.

**Fix.** A command deletes the inode and the trash record before the first call to the tier. Before the finalization, a move into the trash and an eviction do that, which omits a file that `trash empty` has taken while it was open.

**Test.** `no_leader_returns_a_file_whose_copy_is_being_deleted`.

**Cost.** One more command for each batch of files with stale copies.
