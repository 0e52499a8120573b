# `undelete` omits files of a tree that was listed repeatedly

**Found by.** An independent tester (a model).

**Symptom.** One process removed 400 files with `os.walk`, while `du` ran in a loop on the same mount. `undelete` exited with 0, and returned
387 and 377 of them in two runs.

**Cause.** `listed_times.retain` discards a listing only if an unlisted file follows it, so one that covers the last
removal in a directory still splits the removal. A listed `rmdir` of a subdirectory can also make all files of its parent count as temporary.

**Fix.** The mount records which process has listed a directory through each handle, and only that process's removals count as a walk. An `rmdir` starts no walk.

**Test.** `trash::a_listing_by_another_process_splits_no_removal`.

**Cost.** The mount reads two files of `/proc` at the start of each listing.
