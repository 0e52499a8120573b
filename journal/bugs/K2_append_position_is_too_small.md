# The position after an append is too small (open)

**Found by.** The project. An independent tester (a model) reproduced it.

**How it showed.** With two appending mounts, 160 to 190 of 400 positions were not the end of their record. The data was right.

**Cause.** In Linux 6.12 the kernel takes the offset from its size before it sends the request (`fs/read_write.c:1778`), and adds the reply's length (`fs/fuse/file.c:1679`). The reply has no offset.

**Failed attempt: the mount's own `lseek`, as for `io_uring`.** Before the reply to a misplaced append, the mount started `lseek` on a copy of the descriptor. That call set the true end if it found the position that the kernel had stored. Each row is one run.

| Appenders on two mounts | Wrong positions before | With the `lseek` |
|---|--:|--:|
| 2 processes | 236 of 600 | 45 |
| 8 processes | 994 of 2,400 | 119 |
| 2 threads of one process | 164 of 400 | 99 |

`write` stores its position after the reply (`fs/read_write.c:742`), and holds the position's mutex meanwhile if the file has a second reference (`fs/file.c:1158`), which a thread or the mount's own copy gives it. That mutex is not fair, so the program's next call overtakes the mount's. A late `lseek` could also move a position that the program has set itself. The change was removed.

**Fixes that were examined in the source, and not built.**

- Stopping the thread with `ptrace` until the `lseek` has returned. Debuggers could then fail to attach to any program that appends.
- A reservation of the end of the file. No request precedes the choice of the offset, so every mount with an `O_APPEND` descriptor would have to keep the other mounts from appending.
- An error instead of the append. Every shared log file would then fail.

**Evidence from the source of Linux 7.3-rc7.** `generic_write_checks_count` (`fs/read_write.c`) sets an append's offset to `i_size` before the `WRITE` exists. The reply, `fuse_write_out`, has only a length,
so the position ends as that offset plus at most the call's length. It is right only if no other mount can append between the kernel's last update of `i_size` and the request.
