# A backing inode for mappings

**Decision.** It is not kept. The commit "Try a backing inode for mappings" has it. It makes mappings simpler and more correct, but the visible inode still has
pages, so the code that it should replace cannot go.

**Problem.** Pages share an inode with the size and the inode lock. Page reads wait for size changes, size changes wait for pages, and each `mmap` drops all
pages, also pinned ones.

**Design.** With `FOPEN_PASSTHROUGH | FOPEN_DIRECT_IO`, reads and writes reach the worker, but `mmap` uses a backing file. That was a cached inode of constant size on a second,
detached FUSE connection, which the same worker served. The backing file's release closed the handle. The code for growth, truncation, the last page and parked
reads was deleted, about 1,100 lines more than were added, with 400 of unit tests. A short page read of the visible inode waited 0.1 s for the true size, and then failed with `EINVAL`.

It was to be kept if the tests of pages passed without that code, and small files were no slower. The runs were on Linux 7.3, a few commits before the one above.

## What it fixed

| Reproducer | Result |
|---|---|
| `asynchronous_read_into_mapping_is_lost` | Passed |
| `own_open_breaks_file_lease` | Passed |
| `repeated_reloads_stall_truncate` | Passed, with 5.1 s |
| `first_mmap_deadlocks_with_write` | Its set-up failed, because no `mmap` waits in the kernel any more. |
| `read_hangs_without_spare_domain` | Still 15 s |

## What it broke

116 of 127 tests of pages, sizes and quotas passed. No test of mappings alone found a wrong byte.

| Failures | Cause |
|--:|---|
| 1 | `sendfile` of a growing file returned zeros after an outage. |
| 2 | `sendfile` got `EINVAL` after an outage, where it waits today. |
| 1 | A test of `sendfile` beside two truncates hung in `close`. It was not examined. |
| 3 | The test expects the kernel to write back or to wait at `mmap` or `ftruncate`. |
| 2 | A bug of the attempt with `noresend` |
| 2 | They failed without the backing inode too at that time. |

- **`sendfile` misses stores.** After a `sendfile`, a store and another `sendfile`, the second returned the old bytes. The two calls use different page caches, and a store sends no request.
- **The visible inode keeps its pages.** `fuse_splice_read` of 7.3-rc7 still calls `filemap_splice_read`. Without passthrough, as before Linux 6.9 or without `CAP_SYS_ADMIN`,
  private mappings and `execve` use them too. By the source, a failed read of the last page is `SIGBUS` there. The wrong guess was that only writable pages need the deleted code.
- **No running mount can get it.** `FUSE_PASSTHROUGH` is negotiated at `INIT`, so every mount of 0.4.0 would keep its old worker until its jobs have ended.

## Small files

Files of 1 KiB per second, with 24 processes, debug builds and four CPUs of an overloaded machine. Three alternating runs:

| Variant | Create | Cold open and read | Warm open and read |
|---|--:|--:|--:|
| Today | 264, 268, 331 | 1,961, 1,654, 1,737 | 7,888, 8,762, 8,370 |
| Backing inode | 340, 265, 213 | 1,615, 1,709, 1,612 | 6,233, 6,633, 6,565 |
| One backing inode for all files, as a bound for a pool | 327, 298, 265 | 2,402, 1,872, 1,619 | 9,032, 7,742, 7,203 |

Warm opens were 22% slower. A pool of registered inodes could bring that within this noise, so speed alone would not decide. Runs with one process varied fourfold, and showed nothing.
No backing file can be created later than the open, because `mmap` sends no request.

## When to try again

Once every supported kernel has passthrough and reads directly in `splice`, the visible inode of a privileged mount has no pages. Keeping both designs until then would
add about 600 lines and delete none.
