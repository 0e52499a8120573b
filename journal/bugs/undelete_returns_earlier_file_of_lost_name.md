# `undelete` returns an earlier file of a lost name

**Found by.** An independent tester (a model).

**Symptom.** A file was too large for the trash, and so were 16 later ones in its directory. `undelete` of its name exited with 0, and returned
an earlier file. That was also seen once after a purge of a hard link.

**Cause.** `DirectoryHistory::add_loss` drops the oldest of 16 losses, although the trash still has an earlier file of
that name, and `find_removed_path` ignores `further_count`. `purge_name` records no lost link. Before the finalization, no loss is recorded.

**Fix.** `TRASH_NAME_LOSSES` keeps the last loss of a name for as long as the trash has a file of that name. A purge records its hard links.
Refusing every file that is older than the 16 losses was rejected: one `rm -r` with hard links would make each `undelete FILE` need `--id`.

**Tests.** `trash::undelete_returns_no_earlier_file_of_a_name_that_the_directory_has_forgotten`, `one_run_purges_all_names_of_a_file_and_counts_its_bytes_once`.

**Cost.** One more row for each file of the trash. No new table may have a row before the finalization, so the fix covers the files that are removed after it.
