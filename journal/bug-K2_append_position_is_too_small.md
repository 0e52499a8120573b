# The position after an append is too small (open)

**Found by.** The project. An independent tester (a model) reproduced it.

**How it showed.** With two appending mounts, 160 to 190 of 400 positions were not the end of their record. The data was right.

**Cause.** In Linux 6.12 the kernel takes the offset from its size before it sends the request (`fs/read_write.c:1778`), and adds the reply's length (`fs/fuse/file.c:1679`). The reply has no offset.

**Fixes that were examined in the source, and not built.**

- The mount's own `lseek`, as for `io_uring`. `write` stores its position after the reply (`fs/read_write.c:742`), and holds the position's mutex meanwhile if the process has threads. That mutex is not fair, so the mount's call can follow the program's next `lseek` or `read`, and move a position that was right.
- A reservation of the end of the file. No request precedes the choice of the offset, so every mount with an `O_APPEND` descriptor would have to keep the other mounts from appending.
- An error instead of the append. Every shared log file would then fail.
