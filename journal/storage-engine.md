# Storage engine

**Conclusion.** A target is a log with a lazily written index in redb. With a million replicas it opens in 446 ms and 18 MiB
after a crash. Sustained writes were limited by the growing page cache, which is now bounded, and cold reads by the kernel's
read-ahead. [Direct writes](direct-writes.md) later replaced buffered ones on saturated disks.

## Problem

Each write must be durable and crash-atomic on two targets, unaligned, and near the disk's sequential
bandwidth. Memory and restart time may not grow with 30 TB or a million replicas.

All figures are from one 32-core VM with ext4 on virtio, while unrelated builds and tests kept the load
average at 30 to 60. Bandwidths are GB/s of file data; the engine writes twice that.

## Decisions

**A log with a lazily written index.** Recent runs sit in a map that hides the index below it. Tombstones
are kept, so no byte is ever unmapped, and the map needs no deletion markers. A checkpoint freezes the map
and writes it while changes continue. Deleting a replica only drops its row; the checkpoint releases its
extents.

**redb for the index.** It has no threads or write stalls of its own, and its storage backend is a trait, so
the crash test covers its writes too. It verifies checksums only during repair, and a damaged page could
hide an extent and turn data into zeros, so the backend adds a CRC to each page. fjall was not measured.

| One store | Result |
|---|---|
| Create, write 500 B and commit, 1,000,000 replicas | 8.1 s; slowest group of 1,000: 36 ms; peak RSS 89 MiB |
| 130,000 scattered extents in one replica | 0.86 s |
| Index size after both | 143 MB |
| Open after the process exited without a checkpoint | 446 ms, 18 MiB |
| Open after a clean stop | 11 ms, 4 MiB |
| Delete the replica with 130,000 extents | 1.3 ms until the completion |

**Three stages on any thread.** Write, flush and apply overlap under load, and a lone change runs all three
on one thread. Flushes never run concurrently: Linux reports a writeback error once for each open file, so
one flush could consume the error that belongs to another.

**A watermark file.** A flipped bit in the last flushed batch looks like a torn write. A second flush for a
commit marker would double the latency, so the number of the last flushed batch goes to a file that is never
flushed, and into later headers.

**Buffered writes.** Three alternating runs of each variant, on 8 stores, 1.5 GiB with 512 writers of 1 MiB
and 384 MiB with 64 writers of 47,008 B. The variants were temporary patches and are not in the history.

| Variant | 1 MiB, new | 1 MiB, overwrite | 47,008 B, new |
|---|---|---|---|
| Buffered (chosen) | 1.19, 1.43, 1.71 | 1.18, 1.22, 1.18 | 0.54, 0.37, 0.48 |
| `sync_file_range` after each batch | 1.49, 0.97, 1.70 | 1.40, 0.63, 1.20 | 0.49, 0.29, 0.66 |
| `fallocate` for each segment | 1.50, 1.44, 2.28 | 1.36, 1.16, 1.82 | 0.55, 0.44, 0.76 |
| `O_DIRECT` from a huge-page buffer | 1.48, 1.37, 1.79 | 1.47, 1.53, 1.66 | 0.53, 0.52, 0.55 |
| Both of the last two | 1.39, 1.47, 1.73 | 1.46, 2.05, 2.05 | 0.41, 0.54, 0.81 |

The ranges for new data overlap, and `fallocate`'s lead did not repeat on an idle machine. The sections below
replace this comparison. Their figures are MiB/s, from one run each with at most 3 other cores busy, unless stated.

## Sustained writes: the page cache was the limit

Runs slowed after 11 to 14 GiB, on disk and on tmpfs. We blamed the host's write cache, segment creation and
checkpoints. But this VM returns free memory to its host, and the first use of such a page costs more than writing
it to the disk. A C loop of 2 MiB writes to 64 MiB files, with a flush every 8 MiB, shows it without the engine:

| 8 threads, 14 to 16 GiB | MiB/s | Kernel CPU s/GiB |
|---|--:|--:|
| tmpfs, in its first, second and third second | 12,896, 2,464, 904 | 1.1 |
| Disk, buffered | 939 | 4.6 |
| Disk, buffered, evicted after each flush | 1,791 | 0.5 |
| Disk, buffered, overwriting two files per thread | 2,662 | 0.2 |
| Disk, `O_DIRECT` and `fallocate`, 32 threads | 2,307 | 0.1 |

So a tmpfs run slows once it outgrows the memory that was freed just before it, and the engine cannot change that.
On disk it can. The variants are in commit `12c9689`; each wrote two copies of 7 GiB to 8 stores:

| Engine | Write | p99 (ms) | Read back |
|---|--:|--:|--:|
| Buffered, unlimited cache (directly after the next row freed 8 GiB) | 882 | 235 | 40,178 |
| Buffered, 1 GiB of cache per store (chosen) | 980 | 236 | 4,767 |
| Buffered, 256 MiB | 1,171 | 187 | 1,605 |
| `O_DIRECT` and `fallocate`, several writes in flight on threads | 969 | 480 | 2,216 |
| The same through io_uring | 894 | 744 | 3,826 (direct) |

Direct writes were no faster in the engine, had two to three times the p99, and leave nothing for a restart read.
1 GiB keeps a small checkpoint in memory, and a long run fills it only once. Through the mounts, an 8 GiB `segmented`
went from 696 to 965, which is 84% of half the best sustained rate for new files above. The cost: its read-back fell from
6,420 to 4,774, because half comes from the disk. `server.write_cache_bytes` restores the old behaviour.
An 8 GiB `drain-growing` did not gain: 871 against 870, with slowest writes of 1.9 and 1.6 s. The old version ran
second, on memory that had just been freed. We did not run over 8 GiB through the mounts, nor profile that tail.
Untried: caching only the primary's copy, which would double the data that 1 GiB serves.

## Reads

Cold reads reached half of fio because the kernel read ahead into the other replicas' data, which shares the segments.

| Engine, cold reads of 1 MiB, 64 threads | MiB/s | Disk bytes per byte |
|---|--:|--:|
| The kernel's read-ahead | 1,854 | 1.73 |
| `POSIX_FADV_WILLNEED` for exactly the range (three runs) | 1,364 to 2,237 | 1.00 |
| `O_DIRECT` into small pages (7 other cores busy) | 1,246 | 1.01 |
| `O_DIRECT` into huge pages (chosen; the same conditions) | 3,292 | 1.01 |

We expected the exact prefetch to double the rate. It fills single pages, and this disk seems to be slow with scattered
buffers. It remains for pieces below 256 KiB, which it reads in parallel. A non-blocking read of a blob's checksums
tells whether the blob is cached and loads them, so a second read goes through the cache. An LRU list of segments, in
the same commit, was then not needed.

| Through a mount | Before | After |
|---|--:|--:|
| Cold `segmented` read of 8 GiB | 1,653 | 2,605 |
| Random 4 KiB read from the cache, median (µs) | 831 | 700 |
| The same from the disk | 1,020 | 791 |

The cached row is the gain of reading during the epoch confirmation; the other two include it. Cold reads are at 79% of
the engine's own rate, and we did not profile the rest. Warm reads are not limited by the engine, which serves 18,000 to 40,000.

On tmpfs, the median random 4 KiB read took 987 to 1,106 µs before, 913 to 938 with the overlap, and 635 and 807 once leased
reads skipped the confirmation. That last build also had other changes in the client, and on a busier machine it gained only
3 to 10%. `small-strided` reads did not change beyond the noise (922 to 1,436 for all three). What remains is thread
wake-ups. Serving cached reads on the network thread would save one, but needs an index lookup that cannot block.

## Compaction

Relocated and new data shared the log, victims were the emptiest segments, and each round waited for three
checkpoints. A model of 256 segments at 85% gave these bytes written per byte:

| Policy | Uniform | 90% to a tenth | Zipf |
|---|--:|--:|--:|
| One head, any choice of victim | 4.3 | 5.2 | 6.1 |
| Separate copies, emptiest first | 4.3 | 4.8 | 4.5 |
| Separate copies, age x garbage per live byte (chosen) | 4.3 | 2.7 | 3.2 |
| A third head for second copies | 4.4 | 2.5 | 3.1 |

The copies now bypass the log, checkpoints run beside them, and each copied group admits new writes. Two stores of
512 MiB on tmpfs at 85%, with 47,008 B records, in the first and second pass of overwrites (4 other cores busy):

| | Before | After | Written per byte, before | After | Slowest write (ms), before | After |
|---|--:|--:|--:|--:|--:|--:|
| Uniform | 88, 77 | 175, 131 | 4.4, 4.9 | 4.7, 5.7 | 72 | 38 |
| Skewed | 79, 75 | 195, 186 | 4.8, 5.2 | 3.1, 3.4 | 87 | 56 |

Over 12 passes, the uniform figure then crept to 5.9. Recycled files grew with each reuse while the log still stopped at
the nominal size. With both heads filling their files, it stays at 4.9, and at 3.1 when skewed. After the reserve and the
index, that target is about 89% full, for which the bound of uniform overwrites is 4.7. One thread copies about 0.7 GiB/s
of such records, and its profile is led by the kernel's two copies and the checksums. A second thread is untried.

## 30 TB, by calculation

| Item | Size or bound |
|---|---|
| Segment files | 447,000 in one directory, which is never listed |
| Descriptors | 5, and up to 2 for each running read |
| Index, at about 100 B per extent | 3 GB with 1 MiB records, 64 GB with 47,008 B; 8 MiB of it in the process |
| Choosing a victim | At most 992 seeks in the index |
| Restart | The log after the last checkpoint, whatever the target's size |
| Deleting a replica of 1 TB | Was one checkpoint over 21 million rows, which would have stalled writes; now 16,384 rows each |

redb writes its allocator's state with each checkpoint. That grows with the index, and was not measured beyond 143 MB.

## What we assume of Linux

| Assumption | Source | Result |
|---|---|---|
| A writeback error is reported once per open file, and a later flush succeeds without the data | `vfs.rst`, on errors during writeback | Holds. The simulated disk now loses such data, and a test restarts from it. |
| `fdatasync` covers the length and the extents, and flushes the device | `fs/ext4/fsync.c` | Holds. Without a journal it omits the block bitmaps, hence `e2fsck`. |
| A new name needs a flush of its directory | The same: only ext4 without a journal flushes parents there | **Was wrong** for a target directory that the operator had just created. Its ancestors are now flushed. |
| `RWF_NOWAIT` starts the read that it cannot serve | `filemap_get_pages` | Holds, so the probe first disables read-ahead. |

The engine uses no `fallocate`. It later got [direct writes](direct-writes.md) for saturated disks.

## Wrong guesses

- Compaction first required free space below the capacity limit, so a target above its limit could never get
  back below it. Only the file system's free space may stop it.
- Garbage first counted only overwritten data. One-byte writes are almost all padding, which stayed invisible
  until the next checkpoint.
- The pool of recycled segments seemed unable to exceed the limit, because the log drains it before it grows.
  But a recycled segment can outgrow its old length while others wait, and the test at 85% full exceeded the
  limit by 86 KB. The pool now stays out of the reserve.
- A hanging test looked like endless compaction of padded relocations, so relocations became whole groups and
  the estimate of a copy now includes its padding. That bound is needed, but the hang was the test's writer
  waiting for a reclamation thread that the test had not started.
- The early read was skipped when nothing else referred to its request, as after a refusal. That also holds after a
  fast confirmation, and the reply was dropped. Clients retry, so only one simulator seed in 600 showed it.
- An empty blob has the position of the next one. Compaction could copy it instead of a tail entry, and then fail the target.
