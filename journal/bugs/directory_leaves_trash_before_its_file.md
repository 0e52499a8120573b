# A directory leaves the trash before its file

**Found by.** An independent tester (a model).

**Symptom.** `rm -r` took the directory of a file that stayed open for longer than the retention. After its close, no command reached the file.

**Cause.** A directory's retention starts at its removal, and a file's at its last close. The eviction did not check that the directory had no trash.

**Fix.** The leader skips a directory that has other trash than the files in the same command, also for the limit on entries. From version 6, apply rechecks that.

**Test.** `a_directory_expires_only_with_its_last_file`, and the simulator's defect `expire-non-empty-directory`.

**Cost.** Each review of the trash reads the skipped directories again, twice a second.
