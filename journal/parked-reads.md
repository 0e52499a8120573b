# Page reads that wait for the size

**Decision.** No step of a size update waits for a page that a parked read has locked. A read's timeout runs only while the kernel
refuses a lower size after a size change's reply. Before, it ran always, and answered `EIO` after 0.5 s.

**Problem.** Two of six harness runs had a failed page fault inside the file, and truncates waited a whole lease without a fault.
The first guess was a slow cluster. Both were cycles of waits within one mount, which the timeout or the lease's expiry ended.

| The parked read waited for an update, which waited for | Now |
|---|---|
| An earlier refresh, which `truncate_pagecache` held at the read's page. An append's reply had inflated the size again. | After 100 ms the refresh repeats the earlier size, which releases the read. The next update raises it. |
| A truncate that had its reply and waited for the page. A lost lease had inflated the size, and `FUSE_I_SIZE_UNSTABLE` kept it. | A lost lease inflates nothing while a size change may wait for a page. |
| `NOTIFY_STORE`, which locks the last page after it has raised the size | The step ends when `statx` shows the size, or when a forced reply has made it obsolete. |
| A refused refresh, whose growth had parked the read that the truncate waited for | The update restarts, which releases the read. |

A read also continues by itself once `statx` shows a size within the file.

## Runs

Each of 12 files had threads for `ftruncate` or `RWF_APPEND`, a mapping, `sendfile` and writes on two mounts, and in some runs
for punches and remote truncates. A run lasted 12 or 20 s. Three or four clusters of debug builds shared 8 cores.

| Fault | Before: wrong results, slowest call | After |
|---|---|---|
| None | 6 in 3 runs, 13.2 s | 0 in 4 runs, 1.9 s |
| All storage servers paused for 4 s, repeatedly | 12 in 2 runs, 17.0 s | 0 in 4 runs, 6.1 s |
| A mount paused for 0.6 or 1.2 s, repeatedly | 2 in 3 runs, 4.6 s | 0 in 4 runs, 2.9 s |

Two of the 20 were silent: `sendfile` copied zeros up to the end of the last page. The first version of the fix lacked the last row, and
hung for good, because the lease's expiry no longer restarted the update. It also had one `EIO`.

The same load hung without any fault when its files were in the root directory. `O_CREAT` holds that directory's lock during its lookup, the
lookup waited for an update, and the mount's first call on itself needed the lock. A lookup there now waits only for new permissions, and for at most 100 ms.

## A starved `sendfile`

Under saturation and without a fault, a `sendfile` of 4,672 bytes took 5.3 s, while that machine logged no slow write or page fault on the file. After an asynchronous read-ahead
the caller looks its pages up again, and an invalidation that has waited for them can drop them first, any number of times. The mount now declines `FUSE_ASYNC_READ`, so the caller unlocks them itself.
Beside four writers of the same pages, the 99th percentile fell from 6.5 and 12.8 ms to 2.2 and 2.6 ms. Reading 32 MiB through a mapping took 0.4 s either way, on one machine.
The stall of seconds was not reproduced.

## What remains

- **A punch or `copy_file_range` cannot lower the size with its reply.** If the size is too large then, and the call waits for the last page, no answer to that
  page's read suits both callers. A read-ahead fails, which the kernel hides. A page fault gets the data, and `sendfile` gets `EIO` instead of zeros.
  That needs a call that starts without a lease, or one that outlasts a remote truncate by 0.5 s. It was logged three times in the runs with outages, and no program saw an error.

## A deadlock in the root directory

It was fixed later; see [bugs/K17_root_directory_deadlock.md](bugs/K17_root_directory_deadlock.md).

`lseek(SEEK_END)` holds a file's inode lock and waits for a refresh. `unlink` or `rename` holds the root directory's lock and waits for that inode lock.
The refresh needs the root directory's lock if the secret directory is not in the dentry cache: before a worker's first call on itself, and after an eviction.

To reproduce it, open a file on a new mount, change its mode on another mount, and pause the storage servers. Start the `lseek`, then the `unlink`, and resume the servers.

| Case, one run each | After 20 s |
|---|---|
| `unlink` in the root directory | Deadlock |
| `rename` in the root directory | Deadlock |
| `unlink` in a subdirectory | Returned |
| `unlink` in the root directory, after an earlier refresh | Returned |
| The same, after a remount has evicted the dentries | Deadlock |

`SIGKILL` for the process in `lseek` ended the deadlock within 3 s, and the file's content was intact. These fixes were considered, and none was built:

- **A lookup of the secret directory at the start** does not survive an eviction.
- **A descriptor of the secret directory** pins its dentry, but makes `umount` fail with `EBUSY`.
- **A timeout for the refresh** returns an error or an old size whenever the root directory's lock is held for long, as in an outage.

## Other timers

| Timer | At its expiry |
|---|---|
| 1 s for a caller to sleep, before its system call is read | `ftruncate` could fail with `EIO` if the caller was starved or the mount paused. The caller must now also have run for 10 ms. |
| Waits for the inode lock, for a sweep after a lost lease, and for a lock's release in `close` | The work continues or is repeated. No error. |
| 5 s on a soft mount | `EAGAIN`, as documented |

## Late stores of a silent mount

They are [compared with the stored bytes](bugs/K14_late_store_replaces_synced_write.md).
