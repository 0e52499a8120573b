# A first `mmap` deadlocks with a write of the same process (one of two causes is a limit)

**Found by.** `copy_file_range_keeps_the_first_store_to_other_bytes_of_its_pages`, which hung the whole mount suite in one of three runs.

**How it showed.** One thread waited for the reply to a write. Another waited in `fuse_file_cached_io_open`, and held the lock of the
address space. `ps` blocked on that process.

**Causes.** The first shared `mmap` of an open file waits, with that lock, until the file's parallel writes have returned
(`fs/fuse/iomode.c`). Two things can make such a write need the lock.

1. The worker read `/proc/PID/maps` or `mem` of the caller before its reply. On Linux 7.3 a read of `maps` blocked beside an `mmap` with
   `MAP_FIXED`, and not beside a plain one. In the suite, other tests' threads probably made it wait.
2. The kernel pins the buffer of each request while it counts the write as running. A page that is not resident needs the lock
   (`gup_fast_fallback`). No request is with the mount then.

**Fix of 1.** `inspect_address_space` gives up an inspection that is still running after 100 ms if a thread of that process sleeps in a
shared `mmap`. The answer is then unknown, and the thread's system call identifies the write. A plain timeout would fail calls on a loaded
machine. The cost is a delay of 100 ms for such a write. `list_mapped_buffers` still waits: no `mmap` waits for a direct read, and giving
up would lose the data.

**2 is not fixed.** Both waits can begin before the write's first request, and the mount can end neither. SIGKILL ends the process.
Its only choice is `FOPEN_PARALLEL_DIRECT_WRITES`, in the reply to `OPEN`, when it cannot know whether the process will map the file. MPI-IO programs have several threads and open with `O_RDWR` too.

**Failed attempt.** A build without that flag returned from both calls in 3 of 3 runs, against 0 of 3. But it serializes the ranks of a mount that write one file.
64 strided ranks on two mounts and six servers, on four CPUs of a busy machine, in three alternating runs with every byte verified:

| Record | With the flag (MiB/s) | Without it |
|---|--:|--:|
| 1 MiB | 112, 125, 125 | 30, 37, 35 |
| 47,008 bytes | 42, 40, 42 | 4.5, 5.6, 6.4 |

**Tests.** `write_completes_while_an_mmap_of_its_process_waits_for_it`, which timed out without the fix of 1. The expected-failure test
`first_mmap_deadlocks_with_write` shows 2.

**Rejected attempt.** With [a backing inode](../backing-inode.md) no `mmap` waits for a write, but it had other wrong answers.
