# `undelete` omits files of a tree that was listed repeatedly (open)

**Found by.** An independent tester (a model).

**Symptom.** One process removed 400 files with `os.walk`, while `du` ran in a loop on the same mount. `undelete` exited with 0, and returned
387 and 377 of them in two runs.

**Cause,** as read from the source. `listed_times.retain` discards a listing only if an unlisted file follows it, so one that covers the last
removal in a directory still splits the removal. A listed `rmdir` of a subdirectory can also make all files of its parent count as temporary.

**Open:** no fix attempted yet. The files stay in the trash, and `undelete --all` returns them.

**Test.** The expected-failure test `undelete_omits_files_beside_repeated_listing`.
