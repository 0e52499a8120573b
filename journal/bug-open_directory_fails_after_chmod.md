# `readdir` fails after a `chmod` of the open directory (open)

**Found by.** An independent tester (a model).

**How it showed.** `EACCES` on a descriptor that was opened with read permission.

**Cause.** The metadata service keeps no state for open directories, and checks the mode for each page.

**Fix that was examined, and not built.** A flag in the request would let any client credential list the directories of root, despite root squash. A sound fix needs a signed capability for directories.
