# A new tree quota omitted unlinked open files

**Found by.** An independent tester (a model).

**Symptom.** A scratch file that was unlinked before `quota set` grew to 108 MiB under a limit of 16 MiB. A file whose first hard link was
outside the tree was not charged either.

**Cause.** The count followed only directory entries, nothing recorded an orphan's last directory, and only a file's first link decided its
trees.

**Fix.** The table `ORPHAN_PARENTS` has each orphan's last directory, and the count ends by charging the orphans to its trees. An orphan
whose directory is deleted too joins no later tree. The count also makes a link in a tree the first one, if that was in none. Both are new
commands, so old logs replay with the same charges.

**Test.** `a_new_tree_is_charged_for_unlinked_files_and_later_links` in `crates/stripefs/tests/mount/quota.rs`, which fails without the fix.

**Cost.** One more row is written and deleted for each removed regular file. The effect on the rate of removals was not measured.
