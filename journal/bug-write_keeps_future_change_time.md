# `write_keeps_future_change_time` (open)

**Found by.** An independent tester (a model).

**How it showed.** A file was written while the metadata replicas' clock was an hour ahead. After the clock's correction, neither `chmod` nor a write changed its `st_ctime`. Version 0.3.0 has it too.

**Cause.** `st_ctime` is the maximum of the times of the inode, the file record and the objects.

**Fix.** None was tried. Nothing else orders those three times, and the client merges attributes by the same maximum.

**Test.** None yet. The tester's script preloads libfaketime into the replicas, which CI does not install.
