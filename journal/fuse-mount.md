# The mount

**Conclusion.** The mount uses fuser, with direct I/O and zero timeouts. Inflating the kernel's size lets extending writes
share the inode lock, which doubles the bandwidth, but each call that could expose that size needs a rule. Polling a request
first on the session thread gained nothing.

This describes 0.1.0. [kernel-cache.md](kernel-cache.md) replaced its rules for the inflated size, and [late-writes.md](late-writes.md) its wait after a kill.

**Problem.** Hundreds of processes per node extend one file through FUSE, and every mount must see their bytes
without `fsync` or `close`. Direct I/O with zero timeouts gives that for `read` and `stat`. The kernel still keeps
a size for each inode, serializes writes past it, and sometimes acts on it.

All figures are from Linux 6.18 on 32 cores that other jobs kept at a load average of 60 to 180. They compare
variants with each other and say nothing about peak speed.

## Library

fuser 0.23 delivers interrupts, lets any thread reply later, sends store notifications and mounts without libfuse,
so an own session layer was not written. It costs one copy of each write, out of a buffer that it reuses. That copy
was not profiled. Reading `/dev/fuse` straight into the outgoing buffer would remove it.

Its async trait spawns each request and keeps its own interrupt table. The mount uses the plain trait, and polls
each request once on the session thread before it spawns it.

## Speed of the variants

64 processes, strided, a growing file, 4 mounts, 8 servers on tmpfs, release build, three alternating runs, MiB/s:

| Variant | 1 MiB records (1 GiB) | 47,008 B records (512 MiB) |
|---|---|---|
| Chosen | 1414, 1826, 1633 | 585, 641, 667 |
| Without the inflated size | 750, 871, 866 | 294, 363, 342 |
| Without the first poll on the session thread | 1313, 1513, 1742 | 626, 692, 740 |

The inflated size doubles the bandwidth. The first poll was expected to gain too, and did not: it is within the
noise for large records and 7-10% behind for small ones, with no idle core to take the saved hop. It stays because
it registers a `close`'s lock release before the thread reads its next request, and answers `fsync` and most
closes without a hop. It needs measuring again on an idle machine.

## The inflated size

A write that arrives stores one byte at 2^62 - 1, so later writes are within the kernel's size and share the inode
lock. It applies only after a second thread writes somewhere other than the end of the previous write, and only
when a write extends the file.

Reading `fs/fuse` showed that the kernel discards the size in a reply if any write on the inode completed during
the request. Each consequence needed a rule:

| Would expose 2^62 | Rule |
|---|---|
| `lseek(SEEK_END)` beside asynchronous writes, which outlive the inode lock | `FUSE_ASYNC_DIO` is off. `io_submit` becomes synchronous. From the source; not run. |
| Two read-ahead windows that complete out of order | `FUSE_ASYNC_READ` is off. From the source; not run. |
| The position after an `O_APPEND` write | No inflation while an append handle is open. An append open of an inflated file pauses its writers and fails once with `ESTALE`, so the kernel repeats it and takes the true size. |
| `sendfile` at the end of the file | No inflation after a read into the page cache. A short read-ahead pauses the writers and fails, so the kernel reads the last page again. |
| Write-back of a mapping's last page | Clamped to the true size, which also covers a remote truncate. |

Wrong results with 8 running writers:

| Probe | Without the rule | With it |
|---|---|---|
| Position after an append | 98 of 100 | 0 of 100 |
| `sendfile`, writers far from the end | 145 of 150, up to 8 MB of zeros | 0 of 150 |
| `sendfile`, writers on the last pages | 0 of 150 | 5 of 150 ended in zeros |

The first test of `sendfile` had its writers on the last pages, and passed without the rule. The likely reason is
that those writers wait for the pages that the read has locked, so they cannot complete during it; failing the
read-ahead then releases them into the repeated read. A read past the end that was just reported now fails, which
turned the third row's failures into `EIO`: 2 of 150 with no silent one, and 11 of 150 in another run. Raising
the pause's settle time from 20 ms to 100 ms did not remove them.

Rejected from the source, without a run:

- **Pushing the size whenever a `read` passes it, or polling mapped files.** Each notification can make the kernel
  discard a concurrent `SEEK_END` reply, so plain programs would pay with wrong answers for fresher mappings. The
  mount pushes only for an append, which holds the inode lock, and for a lock on a file with cache-dependent readers.
- **Raising `fs.fuse.max_pages_limit`.** It is a setting of the whole host. The mount uses a raised limit.

## The truncate after a failed asynchronous write

The kernel then sends a truncate to its own stale size, with the same fields as `ftruncate`. Ignoring it would
silently drop a program's real cleanup, so it fails with `EIO`, which the kernel ignores. The write can also fail
before the mount sees it: a bad buffer removed another mount's bytes in a test. So the mount also refuses the
truncate if `/proc` shows the thread inside `io_submit` or with a fatal signal. An `io_uring` write from a bad
buffer remained indistinguishable, until the guard in [applications.md](applications.md) replaced this one.

## Permissions

The metadata service checks every request, and leaving out `default_permissions` would save one attribute request
per path component and per open. But the kernel opens FIFOs and sockets without any request, so a user could open
another user's FIFO of mode 0600. The option is on. An `open` at depth d costs 2d + 2 metadata requests, and two size
queries if the file is unsealed. [A cache under leases](client-caching.md) later removed most of them.

`READDIRPLUS` is off: with zero timeouts the kernel repeats each lookup, so the attributes would be fetched twice.

## Killing a waiting process

The kernel sends one interrupt, for the first signal of any kind, and then waits uninterruptibly. A write must not
return `EINTR` to a process that survives, so after an interrupt the mount polls `/proc` for a fatal signal. It
then abandons the request, and for a write waits out the attempt's deadline before it replies.

## Checks

- Turning off the inflation, either repeat, the truncate guard or the clamp each fails a test in
  `crates/stripefs/tests/mount`.
- fsx 0.3.2 passed 6 runs of 10,000 operations of all kinds, on files of 256 KiB and 10 MB.
- pjdfstest 0.2.2 passed 382 cases and skipped 16 (13 need a remount, 2 a second file system, 1 a link limit).
