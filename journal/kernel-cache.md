# The kernel's size and pages

**Conclusion.** A mount holds a lease on each open file's size and pages, and updates its kernel before it acknowledges a
recall. A file that concurrent writers extend has an inflated size and no lease. Of 88 cases that compare two mounts with one
local directory, 47 failed before. Now 86 pass, 1 lacks a program on the test machine, and `ETXTBSY` stays local to a mount.

**Problem.** The mount guessed what a caller did and repaired the kernel afterwards, with polls, pauses and `stat` calls through
other processes' descriptors. Node.js stored 512 KiB of 2 MiB, write-backs erased other mounts' bytes, and `ftell` returned 5e18.

Line numbers are those of Linux 6.12.124. The runs were on 7.3, in debug builds on a loaded machine.

## Reaching the kernel

| Need | Chosen | Rejected from the source, without a run |
|---|---|---|
| Raise the size | `NOTIFY_STORE` of one byte from a null pointer. The size rises first, and the copy then fails. | The true last byte: it costs a read, and can overwrite a store through a mapping. A store of 0 bytes raises nothing. |
| Lower the size | The mount calls `statx(AT_STATX_DONT_SYNC)` on a secret name. Its `LOOKUP` sets the size, and the result shows whether that was applied. | `chown(-1, -1)`: it needs the inode lock, which `lseek(SEEK_END)` holds while it waits for the true size. |
| Know that a reply was applied | Any later request under the inode lock, or the mount's own `removexattr`. | A delay, as before. |

No acknowledgement waits for the inode lock for more than 100 ms, because its holder may wait for the recalling mount. The update is
then repeated when the lock is free.

The secret names were first in the root directory. A test hung: one lookup waited for a page while it held that directory's lock, a
`mkdir` queued behind it, and the lookup that would have released the page queued behind the `mkdir`. They now have their own directory.
The fault harness found that a probe's timeout must start at its reply: a slow query let it expire, and `ftruncate` waited forever.

**A page read that waits for the size** first had no timeout, and deadlocked with a truncate that waited for its page. A timeout alone
then failed `sendfile` with `EIO` while a third mount was paused. Now invalidations go around such a read, which reads again afterwards,
and its timeout runs only while no local size change is pending.

**`stat` during a truncate** returns the cached size on 7.3, and the kernel refuses to lower it meanwhile. Two mounts that truncate at
once would deadlock. So the recall is acknowledged, and `stat` replies wait in its place. The capability probe that precedes every size
change ends an inflation first. Six processes on each of four mounts truncated and called `fstat` and `lseek`: 95,170 calls with 1,900
truncates had no history that was not linearizable.

## Zeros in a growing last page

The harness saw zeros after a returned extension, on a mount that stored to the same page. The first guess was a dirty page that
survived its invalidation. The cause is that since Linux 6.17 a write-back zeroes the last page after the kernel's size. A page that was
read between the invalidation and the raise lost the new bytes. Both tests in `mapped_end.rs` failed within 5 s.

| Option | Outcome |
|---|---|
| Invalidate again after the raise | Not built. Zeros stay visible until then, and a write-back that is sent after the raise stores them. |
| Park the reads from the invalidation until `statx` shows the size | Chosen. A local extension also runs this update before its reply, which costs it a size query if the file is open with `O_RDWR`, has pages, and ends within one. |

Old bytes after a returned punch had another cause. A running truncate had emptied the file, so the punch changed and recalled nothing.
It now recalls the part of its range that lies past the end.

### The kernel zeroes the page after a refresh

`sendfile` beside four extending threads still ended with zeros in 1 of 96 runs. A reply that changes the size sets it
(`fuse/inode.c:362`), waits for the last page's lock (`mm/truncate.c:376`), and then zeroes that page after the size that it had set
(`truncate.c:245`). The read that ends an inflation holds that lock, and fetches its data afterwards. So the kernel erased the writes that
had committed in between, whose own invalidations had gone around the parked read. Now the mount drops the page when such a call returns,
and no size rises before that (`truncation.rs`).

| Attempt | Outcome |
|---|---|
| The earlier guess: the caller is preempted between taking the page and reading the size | About 1,000 forced preemptions gave no zeros. The test machine runs with `preempt=none`. |
| Hold one write back with a paused mount, and release it when the size falls | No zeros in 120 rounds. The window is about 5 ms. |
| Twelve processes that each end inflations under four writers, at a load of 160 | Zeros in 12 of 1,508 rounds without the fix, and in none of 1,552 with it in the same run, or of 4,457 later |

## The inflated size stays for concurrent writers

A true size would make each extending write of a checkpoint wait for all other mounts, and the kernel would serialize a mount's
writers (`file.c:1357`). A node ID for each opener avoids only the second, and a size that is too small ends reads silently. A size
that is too large loses no data. Neither alternative was built.

The inflation starts when a second thread opens the file for writing, because each writer chooses its lock before the mount sees it.
Attribute replies are displaced by an invalidation, so `stat` no longer ends it.

Release builds on an otherwise idle machine with 32 cores, three alternating runs. Each cell has the median MiB/s, the range, and the
median of the slowest write in ms. The host was busy during the third run of 49c38b6.

| Case | 5b332e5 | 49c38b6 |
|---|---|---|
| `drain-mpi`, tmpfs | 1,357 (1,314-1,534), 2,557 | 2,119 (1,590-2,332), 554 |
| The same, presized | 2,285 (2,059-2,306), 472 | 2,018 (1,900-2,187), 493 |
| `drain-mpi`, disk | 757 (729-807), 2,502 | 1,117 (1,009-1,165), 770 |
| The same, presized | 1,141 (1,105-1,155), 788 | 1,134 (823-1,149), 877 |
| `drain-growing`, tmpfs | 2,330 (744-2,526), 498 | 2,308 (1,838-2,386), 553 |
| `drain-growing`, disk | 1,221 (884-1,242), 670 | 1,122 (1,085-1,161), 733 |
| `drain-small`, tmpfs | 1,407 (1,326-1,442), 22 | 1,295 (1,193-1,321), 49 |
| `drain-small`, disk | 561 (549-584), 34 | 570 (485-605), 53 |
| `drain`, tmpfs, first pass | 2,708 (2,391-2,759), 106 | 2,640 (2,477-2,729), 113 |
| 32 mounts, `O_RDWR`, 512 processes, 1 MiB | 2,761 (2,586-2,779), 1,366 | 2,664 (2,550-2,872), 500 |
| The same, 32 processes, 1 MiB | 2,370 (2,227-2,405), 70 | 2,288 (1,526-2,292), 70 |
| The same, 64 processes, 47,008 B | 1,210 (1,117-1,244), 27 | 1,180 (1,173-1,180), 41 |
| The same, 32 processes, 47,008 B | 981 (907-986), 21 | 850 (750-893), 95 |

So the first writes are as fast as a presized file's, but small records on tmpfs are 8 to 13% slower than before. The two commits also
differ in the supervisor, the leases and the servers, and the loss was not attributed. A profile of the mounts showed no single cause: no
function of this design has over 0.3% of the samples. In the last row, which takes about a second, the slowest write alone explains half.

With the code 4+1, on tmpfs and one virtual machine with 8 cores, in the same format:

| Case | 5b332e5 | Later |
|---|---|---|
| `drain-mpi` | 635 (569-848), 5,370 | 964 (874-1,052), 1,103 |
| The same, presized | | 977 (956-1,096), 1,276 |
| 32 mounts, `O_RDWR`, 512 processes, 1 MiB | 657 (631-842), 2,923 | 850 (792-918), 1,380 |
| The same, 32 processes, 1 MiB | 794 (761-865), 117 | 789 (756-824), 124 |
| The same, 64 processes, 47,008 B | 349 (329-355), 90 | 278 (266-286), 124 |

The last row is still 20% slower, with 24.8 instead of 19.8 CPU seconds per GB and a flat profile. The first two rows had no link-time optimization. Without it the
other three were up to 57% slower than 5b332e5.

## `io_uring` at the offset -1

`fuse_direct_IO` advances a local copy of the position (`file.c:3070`, `3127`), and `io_uring` stores the old one (`rw.c:586`).

| Option | Outcome |
|---|---|
| Cached handles for processes with a ring | Not built. They split an unaligned write, and miss a ring that is created after the open. |
| Refuse with `EOPNOTSUPP` | Built first, in the hope that libuv would fall back to its threads. Node.js 20.20 failed every `readFile` and `writeFile`. |
| Find the submission entry, and call `lseek` on a copy of the descriptor | Chosen; see `ring_position.rs`. The entry also has the append flags. |

Reading `/proc` for every request would add several system calls to each cached read. So only a handle's new threads, repeated
offsets, and requests at the position of a descriptor that a ring has used are inspected. The first test of a split write found that
its later requests passed while the first was being inspected.

`FUSE_ASYNC_DIO` is on, which removed the repeated bytes after a short read. The requests of a long asynchronous append now arrive
together, and wait for each other in the order of their offsets.

## An empty `io_uring` read

A mount test saw one under load, and 16 further runs did not. But four of them saw the inflated size, because one test paused the
storage servers of the cluster that the others shared. A mount that loses its lease while the file is open for appending keeps its old
size, and a writer can resume first. The same test reads through such a descriptor, so that is the likely cause. A file with cached
pages, or with a running `fsync`, now gets the inflated size too.

## Callers without `/proc`

With `allow_uninspectable`, a mount in its own PID namespace passed 75 of 83 cases, and one of `nobody` that served root 76. The four
cases at the offset -1 were silently wrong, and the rest were errors. Nothing in such a request shows the fault, so the default refuses the open. Refusing
only repeated offsets was rejected: a job that rewrites a header would fail after hours. A mount of `nobody` passed all 75 cases
that its own user could run, except `ETXTBSY`.

## What the kernel does not permit

| Case | Source | Effect |
|---|---|---|
| The position after an append that races with another mount's, or meets an inflated size | `read_write.c:1778` takes it from the cached size, and the reply has only a length. | A wrong position. The data is at the end. |
| `AT_STATX_DONT_SYNC` and `FIONREAD` while the size is inflated | `dir.c:1325` and `1346`, and `fs/ioctl.c:862`, return `i_size` with no request that could fail. `file.c:1357` and `1386` compare writes with the same field, and `file.c:3081` ends an asynchronous read at it, so a mount without a lease would return a false end of file. | A wrong size. `FIONREAD` is negative below 2 GiB, and `statx(2)` calls the other "approximate". No data is affected. |
| An asynchronous read without a lease, of a file that the mount also appends to or truncates | One field serves both: `file.c:3081` ends the read at it, and `read_write.c:1778` makes it the append's position. | The old end of file, until the lease is back |
| `RWF_APPEND` and `RWF_NOAPPEND` without `/proc` | `file.c:1103` sends the descriptor's flags only. | A conditional append, or an error |
| The truncate after a failed asynchronous write | `file.c:3153` sends the fields of `ftruncate`. | Refused unless it changes nothing |
| A store before its write-back | `file.c:2591` sends no request. | Invisible to other mounts until then |
| Zeros at the end of a `sendfile` whose caller the kernel preempts for a whole extending write | `filemap.c:2938` takes the page without its lock, and `2950` reads the size. A direct write drops that page before its request (`fuse_direct_io`), and `NOTIFY_STORE` raises the size before it copies, so the mount cannot fill the page first. | From the source only. It needs full preemption. The stored data is intact, and `O_DIRECT` avoids it (`splice.c:989`). |
| `ETXTBSY` | `open.c:881` counts writers in the local inode. | Local to a mount. A cluster-wide lock was not built. |

Two mounts can also [truncate at once with dirty pages](bugs/K18_concurrent_truncates_with_dirty_pages.md).
