# Extending writes stall beside a read-only descriptor

**Found by.** The project. An independent tester (a model) reproduced it.

**How it showed.** 128 threads behind a link with 10 ms of delay took up to 17 s for a write, against 1.7 s without the reader.

**Cause.** A reader keeps the kernel's size true, so each extending write takes the inode lock exclusively.

**Attempts.** Two builds inflated the size despite the reader, with one run each.

| Inflation | Slowest write |
|---|--:|
| At the writers' opens | 1.1 s |
| At the first write | 1.5 s |

Both give every reader of such a file the wrong answers of [K1](K1_statx_shows_inflated_size.md). They trade a stall for a wrong answer, so they were removed. The second also comes too late for writers that start together, because a write chooses its lock before it waits (Linux 6.12, `fs/fuse/file.c:1386`).

**Fix.** The first of them was [adopted later](../inflated-size.md).

**Test.** `extension::extending_writes_reach_the_mount_in_parallel`.
