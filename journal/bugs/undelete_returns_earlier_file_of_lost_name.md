# `undelete` returns an earlier file of a lost name (open)

**Found by.** An independent tester (a model).

**Symptom.** A file was too large for the trash, and so were 16 later ones in its directory. `undelete` of its name exited with 0, and returned
an earlier file. That was also seen once after a purge of a hard link.

**Cause,** as read from the source. `DirectoryHistory::add_loss` drops the oldest of 16 losses, although the trash still has an earlier file of
that name, and `find_removed_path` ignores `further_count`. `purge_name` records no lost link. Before the finalization, no loss is recorded.

**Open:** no fix attempted yet.

**Test.** The expected-failure test `undelete_returns_earlier_file_of_lost_name`.
