# Programs with many small files

**Conclusion.** The goal was 2.5 times the speed of `5b332e5` in `tar`, `rsync`, `pip`, `rm -r` and parallel creates. It is missed in all
of them: with a cache of directories that is now reverted, the programs that resolve many paths ran about twice as fast, `tar` 1.5 times, `rm -r` a little, and
parallel creates do not gain. Those in one directory were 6 to 24% slower than two runs of `5b332e5` (665 and 708 a second), for an unknown reason.
The requests that only read are nearly gone. What remains is a sequence of durable commits, and a commit got no faster.

The virtual machine's speed varied within minutes, so that one binary's times often differ by 30%, and twice by a factor above 2. The ratios are therefore rough.

## Programs, with the kernel's cache of directories

`bench/workloads bench/adapter /dev/shm/state --group trees --idle-seconds 0`, with 8 servers on tmpfs and 4 mounts on a virtual machine with 8 cores.
The ranges cover [two alternating runs](../bench/results/trees.jsonl). Other guests loaded the host unevenly, most of all during MooseFS's slower `tar`.
The second run of `5b332e5` has no results after `pip`, whose speedup leaves out that run as an outlier.

| Work | Unit | stripefs | `5b332e5` | MooseFS | Speedup over `5b332e5` |
|---|---|--:|--:|--:|--:|
| `tar x` of 3,372 entries | s | 40–50 | 55–77 | 10–47 | 1.5 |
| `rsync -aHAX` of the same | s | 52–65 | 105–141 | 25–37 | 2.1 |
| `pip install xarray netCDF4 zarr` | s | 84–107 | 187–512 | 58–78 | 2.0 |
| Their first import, on another mount | s | 4.4–5.6 | 9.5 | 3.3–4.4 | 1.9 |
| `rm -r` of 15,300 entries | s | 19–25 | 26 | 8.1–11 | 1.2 |
| 24 processes create empty files, a directory each | files/s | 4,930–5,250 | 4,940 | 10,800–16,600 | 1.0 |
| 24 processes create files of 3,901 B in one directory | files/s | 538–624 | 708 | 2,400–2,640 | 0.8 |

## Changes

| Change | Requests | Time |
|---|---|---|
| A mount's own rename or attribute change keeps its leases, and a create leases the new file | `rsync`: about 40 metadata requests for each file, now 9 | `fstat` of a written file: 570–780 µs, now 140 |
| The kernel caches leased directories | `stat` at depth d: 2d + 1 FUSE requests, now 2 | With the first change, on a new file: `stat` 1.7–3.7 ms, now 0.6; `open` 3.3–4.6 ms, now 0.9; `unlink` 2.5 ms, now 1.5 |
| The controller's commands after a new file's writes share log entries | They were 4 of the 9 entries for each file of `tar` | At most 5% of a `chmod`, within the noise |
| No Raft request only announces a commit | One request to each follower for a lone entry, instead of two | None measurable |

The times are medians of 200 calls, in each of two runs. The first two rows compare with `5b332e5`, and the others with the same build without that change.

## Directories in the kernel

[client-caching.md](client-caching.md) rejected kernel timeouts, because a daemon that is paused before its reply extends one past the lease. In ae30267, a timer kills such a worker,
and the supervisor replaces it. A suspended machine, or a caller's thread that does not run between the reply and the lease's end, could still use an old name or old permissions for 25 ms.
A pause must never cost a right answer, so **that commit is reverted**. The programs were not timed without it.

`INVAL_ENTRY` takes the parent's lock, whose holder may wait for another mount, so a recall waits for the name's timeout instead. That is why the timeout is only 25 ms,
and why the names of regular files are not cached: each unlink by another mount would wait for it.

## What remains

For each file, `tar` waits for five commits: the create, the allocation, and the changes of times, owner and mode. It also waits for the activation of the object, the write, and
the barrier that orders the new times after that write.

| Call on a new file | ms |
|---|--:|
| Create | 2.0–2.1 |
| First write; a later one | 5.9–6.1; 0.9 |
| `futimens` | 3.5 |
| `fchown`; `fchmod` | 1.6; 1.3 |
| `close` | 0.1 |

On tmpfs, a commit's 1.3 ms go to a chain of thread wake-ups. In a profile of all nodes, context switches and wake-ups have 33% of the samples, and user code has 45% with no dominant function.
`rm -r` is one commit for each entry. In `create-hard` the kernel locks the directory, so each mount commits one create at a time, and a file costs 7 to 9 ms of CPU time, as before.
MooseFS has one metadata server, and buffers writes.

## Tried without a clear gain

| Attempt | `fchmod`, µs | The same, as a multiple of that run's `close` |
|---|--:|--:|
| None | 1,300–1,320 | 10.9–11.0 |
| Applying entries without `block_in_place` | 1,200–1,210 | 10.1–10.3 |
| openraft's `broadcast_submitted_on_append`, which can shrink batches | 1,020–1,080 | 10.0–10.4 |

`close` sends nothing to a server, so it shows the machine's speed. One thread for each runtime, and all processes on one core, gained nothing either.

## Not built

| Design | Saves | Obstacle |
|---|---|---|
| Small files inside the metadata | The activation and the barrier | A second data path, for migration, archive and recovery too |
| A pool of files with activated objects | The allocation and the activation | `setstripe` must work on an empty file |
| The create and the allocation in one entry | One commit of five | The same, and empty files would get objects |
| Replying to an attribute change before its commit | Three commits of five | An acknowledged change could be lost |
