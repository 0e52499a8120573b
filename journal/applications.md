# Real applications, the kernel's cache, and fuzzing

**Conclusion.** MPI-IO, HDF5, PnetCDF, gfortran and the netCDF tools gave the right bytes under migration on their first run.
The mount's wrong results came from the kernel's cached size. Refreshing that size by storing the file's last byte lost data,
which fsx found.

This describes 0.1.0. [kernel-cache.md](kernel-cache.md) replaced its polls and its refreshes of the kernel's size and pages.

**Problem.** Climate software must give the same bytes as on a local disk while its files migrate, and the mount had
three known wrong answers that come from the kernel's cached size.

All runs used a debug build on Linux 6.18, with data on tmpfs, at a load average of 100 to 240 on 32 cores. Their
durations say nothing about speed.

## What the programs revealed

MPI-IO on OMPIO and ROMIO, HDF5, PnetCDF, gfortran, the netCDF tools and the example model passed on their first
run, with 7 to 54 layout swaps in each case. One failure of the suite was in the mount (see
[below](#stale-sizes-and-pages)). The others were in tests:

| Failure | Cause |
|---|---|
| fio's `mmap` engine found other jobs' blocks | fio 3.33 maps each job at offset 0, whatever its `offset`. It fails on tmpfs too. Each job now has its own file. |
| One of 20 fsx seeds stopped at `posix_fallocate` | fsx drew a length of 0, and fails at the same operation on tmpfs. The minimum length is now 1. |
| 40 pjdfstest cases with sockets | The temporary path exceeded the 108 bytes of `sun_path`. |

The kernel serializes a mount's changes of one directory: three mounts created and removed 3,000 entries in 34 s.
So the mount tests fill a large directory through the library. That reached 720,947 entries before the fixture's
timeout of 300 s. After a restart, a mount listed each of them once, in 4.5 s.

## The kernel's own truncate

A failed `io_uring` write from an unmapped buffer emptied a file that another mount had written. The earlier guard
listed the ways in which a write can fail: a failed request, a fatal signal, a thread inside `io_submit`. That list
cannot be complete, because an `io_uring` worker runs both writes and truncates.

The guard now asks for evidence of a real truncate. `do_truncate` probes `security.capability` from the same thread
first, and the kernel's own truncate does not. After `fallocate` or `copy_file_range` the kernel caches that probe,
so then a size other than the cached one, or `ftruncate` in `/proc`, counts too. A program's `ftruncate` after a
failed write, which the earlier guard refused, now works.

## Zeros from `sendfile`

A short read corrected the inflated size, and the kernel discards that correction if a write completes meanwhile.
Pausing writers cannot prevent it: a writer that already has its reply waits for the locked page, and completes just
when the repeated read begins.

The mount now calls `stat` on the reader's descriptor in `/proc` before it reads, and checks the result with
`AT_STATX_DONT_SYNC`. With 8 threads extending the last pages, 19 of 600 runs ended in zeros before, and 0 of 600
after. The first regression test, which copied the whole file, passed 135 rounds on the old code; it now also
asserts the cached size.

The `stat` runs on a thread with an empty descriptor table. Otherwise a killed mount would keep `/dev/fuse` open
while it waits for its own reply. That is from reasoning, not from a run.

## Stale sizes and pages

`lseek(SEEK_END)` beside four threads in `stat` returned 132 after a remote write had made the size 133. It now uses
the same `stat`, if another reply was sent within the last second and the size has changed. Storing the last byte
was rejected, because a store cannot lower the size.

For mappings, `sendfile` and asynchronous reads the kernel sends no request. Making them exact would need every write
to wait for every mount that has the file open, so that was not built. The mount polls twice a second instead. A
sealed file costs no request, and mounts that only have plain writable handles do not poll. The cost of the
invalidations for a program that writes through a mapping was not measured.

The first version of the poll raised the size by storing the file's last byte, as the refresh for a lock already did.
fsx found that this loses data: of 40 seeds of 25,000 operations, 37 passed, 2 read a zero in place of one byte, and
the runner then stopped the last. In the seed that was traced, the byte was the file's last, stored through a mapping
just after an extending truncate, which the poll had taken for a remote change. Both refreshes now use `stat`, which
writes to no page. After that, all 40 seeds passed (1,000,000 operations, 643 s, 20,080 layout swaps).

## Found by the security and lock tests

- A holder whose session had expired could still `ftruncate` through the mount.
- A squashed root's `chown` of another user's file failed with `EACCES` instead of `EPERM`. The first guess, a removal
  of `security.capability`, was wrong: the request's flag for clearing set-ID bits led to a check of write access.
- From reading the code: targets and a directory tier took the process's umask, and the default `User` was root.

## Fuzzing

The first run had over 1,000 seeds for each kind of message, at about 170 mutated client requests, 140 mutated server
requests or 50 mutated replies per seed. No server panicked. The client did in two ways: a layout with an object
that has no route made it split a write again until its stack overflowed, and a size near 2^64 overflowed an append's
range.
