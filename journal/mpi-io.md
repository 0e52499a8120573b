# MPI-IO as programs use it

**Conclusion.** `ftruncate` by every rank and reads past the end are 1.3 to 6 times faster, and a request has up to 16 MiB. Open MPI's default collective writes reach
53 to 58% of the POSIX rate with MPI-IO. **The goal of 70% is missed,** because the library lets 2 of 16 ranks write. [Two settings](../docs/user/mpi-io.md) exceed it.

**Method.** 8 servers, 4 mounts and tmpfs on 16 vCPUs that compilers shared, with builds without LTO. "Before" is `8e4ad8fc`.

## The calls

| ms, two files each | Before | After |
|---|--:|--:|
| 16 threads on 4 mounts truncate a new file to 0 | 170, 178 | 31, 29 |
| … a file of 64 MiB to its size | 183, 174 | 41, 49 |
| A read past the end of that file | 2.7, 3.0 | 2.0, 1.5 |

- **Truncates.** OMPIO calls `ftruncate` on every rank. Each started a generation, and the leader serves one file's truncates in sequence. We expected the fence of other writers to be the cost, but a new file
  has none. An empty mutation must not carry the size, since it would undo a concurrent truncate. A truncate that extends the file could not be a mutation either: an append that crosses
  the new size would fit neither before nor after it. The size query, the mutation and the reply's attributes are three round trips, where the goal was one.
- **Reads.** The size query must follow the read only to prove a hole, so for the end of the file they run at once. Doing that for every read beyond the known size would query all objects at the start of a
  restart, so it takes one such read that has found nothing. A client's own writes now raise the known size; without that, a file's only writer sent more queries than before.
- **Locks** already took one round trip.

## Large calls

| MiB/s | Requests of 8 MiB | 16 MiB |
|---|--:|--:|
| One writer of 16 MiB from an unaligned buffer | 493, 404, 445 | 534, 574, 503 |
| Two of 8 MiB | 750, 754, 694 | 771, 783, 766 |

In verified runs, that one writer read back at 1,279 and 1,308 MiB/s. The kernel sends a synchronous call's requests in sequence. fuser allows 16 MiB and derives the page count from that, so an unaligned call of 16 MiB still has a second request of a few bytes.

In a trace of one request of 8 MiB, the mount sent its first fragment 1.9 ms after it had read the request, and its last at 5.8 ms. The reply followed at 14.6 ms, because the ten fragments went to six
servers, whose tmpfs took 3.5 ms for most MiB and 0.7 ms for one.

## Collective calls

IOR with 16 ranks, 512 MiB in interleaved records of 1 MiB, and three alternating runs:

| Write, MiB/s | Before | After |
|---|--:|--:|
| POSIX | 1,095, 1,076, 977 | 966, 959, 1,023 |
| MPI-IO | 334, 324, 429 | 513, 561, 582 |
| PnetCDF | 470, 426, 561 | 516, 502, 652 |
| HDF5, not verified | 500, 409, 515 | 499, 488, 647 |

IOR's check of HDF5 fails with several segments, on a local tmpfs too. With one block for each rank it passes, and the write gave 300 and 299 before and 343 and 365 after, beside 1,269 and 1,467 for POSIX.
Its PnetCDF backend ignores `-C`, so these runs omit it. On a local tmpfs, the collective MPI-IO case wrote 967 MiB/s.

**The slow HDF5 read with ROMIO is the library's.** With `-C` and one block for each rank, a call's offsets do not ascend with the rank, so ROMIO aggregates. A trace shows one rank reading nearly the whole file in each call.
It reached 71 MiB/s here and 175 on a local tmpfs; 1,098 with `romio_cb_read=disable`, and 1,216 without `-C`. `romio_ds_read=disable` gave 95.
