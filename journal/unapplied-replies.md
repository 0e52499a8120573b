# Replies that the kernel has not applied yet

**Decision.** The mount changes the kernel's size itself before a reply, and keeps each reply that can still change the size or a page until it has evidence that the caller has run.
A timer only chooses when to retry, or when to take a path that is slower or can fail with `EINTR`. The decisions are synchronous methods of `CacheState` in `crates/fuse/src/kernel_inode/state`.

**Problem.** Independent testers (models) found 21 bugs with one cause, and ten lost synced data. The kernel applies a reply on the caller's thread, when that wakes. The mount recorded the effect
before the reply, forgot the reply of a closed file, or stopped waiting after 100 ms. Two rounds of single fixes had not converged.

## What a caller does after its reply

This is from the source of Linux 6.12.124. The runs were on 7.3, whose source was not available.

| Reply | Steps | Record |
|---|---|---|
| `WRITE` | Once for each call: drop the written pages, and raise the size to the end. Nothing after an error. | `UnappliedExtension` |
| `SETATTR`, `LINK` | Set the size. If it differs, zero and discard the pages after the smaller one. A truncate refuses other attributes until it returns. | `ReplyKind::Forced` |
| `CREATE` | The same, without the inode lock | `Creation` |
| `FALLOCATE` | If it extends, zero the pages after the old size, and raise it. Zero a punched range in place. | `UnappliedExtension`, `ReplyKind::Punch` |
| `COPY_FILE_RANGE` | Discard the touched pages, and raise the size | `UnappliedExtension`, `ReplyKind::Copy` |
| `GETATTR` of `SEEK_END` | Read the size | `ReplyKind::Seek` |

## Evidence

| Evidence | Covers |
|---|---|
| A later request under the exclusive inode lock, such as the mount's own lock call | Every reply but that to `CREATE` |
| A write with a higher request ID | The same, except other writes |
| A later `GETATTR` or `FLUSH` of the same thread | That thread's replies |
| The last release; for a forced reply, the inode's eviction, which an empty `NOTIFY_STORE` confirms | All |
| The reply's marker, in the nanoseconds of the cached access time | The size of a forced reply or `CREATE`; the whole reply if the size stays |

The kernel assigns a write's ID under the inode lock, unless its queue of 8,192 background requests fills at that instant. Only then can an earlier asynchronous write pass for evidence.
A mount that cannot call itself has neither the lock call nor the marker. It continues after 100 ms, and corrects the size at the next evidence.
So does an update after one lease if the marker [may be lost](bugs/repeated_upgrade_hangs_file.md), unless `/proc` shows the thread as runnable.

## Invariants

| | Invariant | How |
|---|---|---|
| 0 | No error in the bounds makes an append overwrite data. | `size_checks`: a second lower bound falls to each size that leaves the mount, and rises only by `statx`. A write at or above it that seems to be an overwrite waits for a measurement. A contradiction logs "the kernel has an unexpected size". |
| 1 | The bounds contain the kernel's size, whichever steps run or are skipped. | `extensions`: a reply only widens them. Unless the size is inflated, a notification raises it after each extending commit, and only its end raises the lower bound. |
| 2 | No recall is acknowledged, no open returns and no size is changed while a reply could undo it. | `replies`: an update waits for the marker. It lowers or raises by a refresh while a truncate may be discarding pages, because the kernel refuses that until the end. Not even a lost lease inflates the size before the marker of a `chmod`, `link` or `CREATE`. The record outlives the last handle and the worker. A truncate's recall waits for an overtaken write while no other is running. |
| 3 | The kernel's zeros never count as stores, and the mount drops their page. | A punched range is filled with zeros until the evidence, and its recalls wait. Bytes after a size that may rise are kept in a persistent record, and replace zeros in a write-back. A truncate drops the pages from its requested size on. A refresh's call [outlives its worker](bugs/reload_zeroes_remote_write.md) too. |
| 4 | A page read never waits without end for a step that can lock its page. | A read has one park time, after which `splice` gets `EINTR`. A refresh's calls keep their last page until they return, and changes wait for that. A truncate to the same size waits for no recall of pages. |
| 5 | A call that succeeds because it has observed a size publishes that size. | `publish_observed_size` |

## Options

| Option | Outcome |
|---|---|
| Wait for the lock call without a timeout | Rejected. `setxattr` requests attributes under the inode lock, and that reply waits for the update. A write holds the lock while it waits for another mount, whose acknowledgements are cumulative. Hence the marker, and the request IDs. |
| Count a write as evidence only if it is synchronous | Rejected. After Linux 6.12 no flag of the request tells that. |
| Raise the size only on demand | Rejected. Another mount's write below the new end sends no recall. |
| Fill each page with zeros from the lower bound on | Rejected. A stale short read lowers that bound without an update, and the zeros would then hide writes that have returned. Restoring the bytes in a write-back shows no wrong byte. |
| Reply to an overtaken truncate with the requested size | Rejected. The other mount's extension may be acknowledged already. |
| Repeat a punch that a remote write has overtaken | Rejected. A reader could see it take effect twice. |
| Take `FORGET` as evidence | Rejected. The kernel queues it apart from the requests, and also sends it for an inode that it keeps. |
| Inspect the flags of each write above the measured size | Rejected. The thread of an asynchronous overwrite may be in a later append, and a polling thread delays the inspection. |
| Measure only under the exclusive lock | Rejected. That lock call would stop all writers of the file behind one write to an unreachable object. A synchronous write holds the lock during its own measurement. |
| Inflate the size beside an unapplied `chmod`, and delay the update until its caller has returned | Rejected. That caller waits for the page of a parked read, which must then continue at the old size. A store to the last page could still be zeroed, and only the lock call shows the return. |
| `EAGAIN` for a refused `splice` | [Built, and replaced by `EINTR`](bugs/copy_by_sendfile_fails_with_eagain.md). |
| An inline raise if no handle is readable | [Built, and removed](bugs/readahead_on_write_only_file_hangs_mount.md). It had saved about 120 µs of CPU time for each extension. |

**A wrong guess.** The first version marked a write as overtaken only at the end of the refresh. A unit test showed that its evidence can arrive between the refresh's `statx` and that end.

## Cost

Development builds ran alternately, three times each, with three servers and one mount on four CPUs of an overloaded machine. So the worker's CPU time is the steadier figure.
The first build has only invariant 0, and the second also has unrelated changes. Each cell is in microseconds for one call.

| Load | CPU time before | After | Duration before | After |
|---|--:|--:|--:|--:|
| One writer extends by 4 KiB, with the removed inline raise | 220 to 240 | 280 to 320 | 666 to 757 | 753 to 957 |
| The same with the raise on a thread, as now | 240 to 270 | 397 to 450 | 684 to 817 | 926 to 1,230 |
| One writer extends by 1 MiB, `O_RDWR` | 1,600 to 1,867 | 2,000 to 2,133 | 5,252 to 6,691 | 5,974 to 6,918 |
| Eight ranks write 47,008 bytes to one file, which needs no raise | 193 to 208 | 212 to 240 | 292 to 403 | 337 to 452 |
| `chmod` of a closed file | 270 to 290 | 320 to 340 | 1,992 to 2,091 | 1,840 to 3,281 |

Invariant 0 costs one call of the mount on itself for the first overwrite after an open or an inflation, and for each overwrite of bytes that were added since the last measurement.
The handover store has four new kinds of record, which a worker of 0.5.0 ignores.

## What remains

No reply can be revoked, so these stay.

- A forced reply that is applied after the lease has ended keeps the old size until the next refresh: a false end of file, or `SIGBUS`. A truncate that changes the size can also zero a store that precedes its return.
- A notification that its update has given up can start after a later `chmod` has its reply, whose caller then discards pages.
- A truncate that is acknowledged beside a running local write lets the reply of a write expose the zeros of a last page to `sendfile`, until the evidence.
- A remote write that returns during an overlapping local punch can show as zeros until the punch's evidence. Its recall waits 100 ms for a punch without a reply, so this needs a slower one, or [a `rename` that delays its lock call](bugs/rename_delays_evidence_of_punch.md).
- If a refresh outlasts its lease without its last page, because that fetch has failed or the worker gets no CPU, its call can discard a store that follows the next update at once.
- The first open of a file whose slot was evicted trusts the latest replies. Only one older reply can be applied after them, and an open has both a lookup and a permission check, so that needs a displacement too. Invariant 0 covers the appends.
- The reply to `CREATE` is not persistent, and a worker of 0.5.0 leaves no record. The next worker corrects the size after its lock call.
- A late store into a hole can land after another mount has truncated and extended the file, because a primary's list of overwrites has no truncates.
- A store of the value that a stale page already has is not written, even if the program has learned of another mount's running write, except [from a read on the same mount](bugs/store_after_read_of_running_write_is_lost.md).

[The model of the size](kernel-size-model.md) has found [further brief cases](bugs/late_steps_give_brief_wrong_size.md), and [a lasting one for `CREATE`](bugs/create_of_open_file_undoes_size.md).
It also shows [a limit of invariant 0](bugs/measurement_beside_raise_is_misread.md).

## Cost for the main job

`bench/run bench/adapter DIRECTORY CASE` on tmpfs and 32 cores, in three alternating runs of 998919a0 and 6857648d, which has the invariants and the fixes of their regressions. No byte was wrong, and no write took over 1.5 s.
The figures are MiB/s. The host took up to 70 CPU seconds from a run of 59 s, and all ranges overlap, so a change of 15% could hide in them.

| Case | 998919a0 | 6857648d |
|---|--:|--:|
| `drain-growing`: 512 x 1 MiB | 1,212, 2,561, 3,170 | 3,195, 2,422, 2,601 |
| `drain-small-wide`: 512 x 47,008 B | 1,601, 917, 1,685 | 1,814, 1,055, 1,743 |
| `single`: one writer of 1 MiB | 290, 285, 341 | 242, 329, 359 |
| `drain-file-per-rank` | 2,558, 2,480, 2,001 | 1,447, 2,138, 2,490 |
