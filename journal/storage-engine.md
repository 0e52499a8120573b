# Storage engine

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

The ranges for new data overlap. `fallocate` led in 8 of 9 pairs, but it makes every started segment cost
64 MiB; growing the allocation with the write rate is untried. `O_DIRECT` led on overwrites, but leaves
nothing in the page cache for the copier or a restart read. Both deserve a run on a quiet machine.

On tmpfs, three runs with 1 MiB gave 0.9, 1.1 and 3.7 on new files, and 6.3 and 7.0 on the second overwrite,
where segments are recycled. Over 90% of the CPU time of the slow run was in the kernel; the likely cause is
the first touch of the VM's memory, which was not profiled. With 47,008 B: 2.4 new, 2.9 on overwrite.

At 85% full (tmpfs, two stores of 2 GiB, scattered overwrites of 47,008 B), writes fell from 0.82 to 0.15 and
0.12, with a slowest write of 61 ms. Relocated and new data share one log head; separating them is untried.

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
