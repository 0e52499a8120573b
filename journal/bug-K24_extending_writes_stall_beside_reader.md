# Extending writes stall beside a read-only descriptor (open)

**Found by.** The project. An independent tester (a model) reproduced it.

**How it showed.** 128 threads behind a link with 10 ms of delay took up to 17 s for a write, against 1.7 s without the reader.

**Cause.** A reader keeps the kernel's size true, so each extending write takes the inode lock exclusively.

**Fixes that were examined in the source, and not built.**

- Inflating once writes queue comes too late: a write chooses its lock before it waits (Linux 6.12, `fs/fuse/file.c:1386`), so the first 128 stay serialized.
- Inflating despite the reader gives that reader the wrong answers of [K1](bug-K1_statx_shows_inflated_size.md). That would trade a stall for a wrong answer.
