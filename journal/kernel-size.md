# Calls that end at the kernel's size

**Conclusion.** The mount read `RWF_APPEND` from `/proc/PID/syscall`, and inflated the kernel's size for readers without a
read lease. That corrected appends, asynchronous reads and `copy_file_range`. Mappings, and `sendfile` from cached pages,
stayed stale.

This describes 0.1.0. [kernel-cache.md](kernel-cache.md) has the design that replaced it.

**Problem.** Through a descriptor that was opened before another mount's write, `RWF_APPEND` overwrote that write, and
asynchronous reads and `copy_file_range` stopped at the old end of file. The source that was read is Linux 6.12.124, and
the runs were on 6.18.44. The tests are `append_flag.rs` and `followers.rs` in `crates/stripefs/tests/mount`.

## `RWF_APPEND`

The request has the descriptor's flags, not the call's. It differs from a `pwrite` at the kernel's size in nothing.

| Option | Outcome |
|---|---|
| Raise the size of every writable file | Not built. Any attribute reply to `lseek(SEEK_END)` or `truncate` lowers it again. On a single machine it would make the position after the append, `FIONREAD` and a loop device's size wrong. |
| A lease for the only writer of a file | Not built. It is a new kind of lease that each parallel job's opens would wait for, and it leaves the same windows. |
| Read the flags from `/proc/PID/syscall` | Chosen. Only a write that may be at the kernel's size, with no other write pending and no raised size, pays for it. That is every write of a single sequential writer, and almost none of a parallel job. |

`io_uring` copies its request before a worker runs it, so its flags are out of reach. Its first write at the kernel's size
is a conditional append, which is right under both meanings, and raises the size for the later ones. A plain size query was
written first, but two mounts that start at once would both pass it.

## Reads

The size stays raised for read-only and `O_DIRECT` handles whenever the mount has no read lease. Raising it regardless
of the lease would need no hook in the client, but every `lseek(SEEK_END)` and first page fault of a finished file would then
pay for a `stat` through `/proc`.

A store makes the kernel discard older attribute replies only if it raises the size, so each one follows an invalidation,
which always does. The raised size is a base plus the true size, because `FIONREAD` returns its low 32 bits.

Mappings, and `sendfile` on a kernel that serves it from pages, stay behind. Dropping the pages at the recall would cover
only the first write, since a fault before the second one caches them again. Refusing page reads for `sendfile` with `EINVAL` would
fail it for every file that was written in the last 5 s. Neither was built.

## Found by the new tests

- **`io_uring` returned repeated bytes.** A read of 99 bytes with 1 left in the file returned that byte 99 times.
  `fuse_direct_IO` leaves `ki_pos` alone, and without `FUSE_ASYNC_DIO` it returns the short count directly, which `io_uring`
  continues. Turning that flag on would remove the cause. But writes would then outlive the inode lock, on which inflation relies,
  and the requests of one long append would arrive in any order. So the mount fails the continuation, which completes the read.
- **`lseek(SEEK_END)` returned the raised size,** in round 12 of a test with three threads that open and close the file. The refresh had
  picked another thread's descriptor, which was then closed. It now works on an `O_PATH` copy.
- From reading the new code: a reader's open could raise the size between two requests of one long append, whose rest was then taken
  for plain writes. A raised size now excludes an append only once a plain write has held the inode lock.
- From the source: a lock relative to `SEEK_END` was placed at the raised size, where it excluded nobody.
- **`{ make; cat results; } > log` failed with `EFBIG` under a `tail -f` on the same mount.** `make` sets `O_APPEND` with
  `F_SETFL`, which sends no request, so its position came from the raised size. A write-only handle now prevents raising it for
  read-only ones, and `copy_file_range` appends at such a position, as `write` did.
- **Through overlayfs, 1,336 of 1,421 `lseek(SEEK_END)` calls of four threads returned the raised size.** Their descriptors are the
  overlay's, so the refresh found none. Overlayfs opens with `O_NOATIME` where its mounter may, and that flag now prevents raising.
