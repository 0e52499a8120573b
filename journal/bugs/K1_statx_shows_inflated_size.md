# Calls without a request show the inflated size (open)

**Found by.** The project. An independent tester (a model) reproduced it.

**How it showed.** With two writing threads, `statx(AT_STATX_DONT_SYNC)` returned a size above 2^62.

**Cause.** In Linux 6.12, `i_size` decides whether a write takes the inode lock exclusively (`fs/fuse/file.c:1386`). The same field answers `statx` (`fs/fuse/dir.c:1325`) and `FIONREAD`, bounds `copy_file_range` (`fs/read_write.c:1555`) and places appends (`fs/read_write.c:1778`), all without a request.

**Why no fix is possible.** The mount can choose only between the two uses. With the true size, extending writes run one at a time; see [K24_extending_writes_stall_beside_reader.md](K24_extending_writes_stall_beside_reader.md).

**Failed attempt.** A build that never inflates the size for concurrent writers passed `statx_shows_inflated_size`. Its slowest write in the control of `extending_writes_stall_beside_reader`, which has no reader, took 11.6 s.

**Fixed part.** A `pwrite` near the inflated size appended. It now fails with `EFBIG` (`extension::explicit_offset_at_the_inflated_size_is_too_large`).

**Evidence from the source of Linux 7.3-rc7.** `fuse_dio_wr_exclusive_lock` (`fs/fuse/file.c`) shares the inode lock only if the write ends at or below `i_size`, and no flag skips that test.
With `AT_STATX_DONT_SYNC`, `fuse_update_get_attr` (`fs/fuse/dir.c`) fills the result from the same field, and so does `FIONREAD` (`fs/ioctl.c`). One inode cannot give both answers.
