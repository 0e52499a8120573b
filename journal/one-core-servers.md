# Coded checkpoints on 62 servers with one core each

**Conclusion.** This rehearsal of the 400-server runs found five faults in how CPUs and links are shared, which are fixed. One is open: background
copies get their class's share only of disks, so on a saturated CPU they still halve a checkpoint's bandwidth, and writes take up to 7.8 s. The runs on
400 servers wait for that. [A later entry](background-admission.md#class-weights-for-links-and-cpus) has a fix for links, which was not run on these machines.

[The last section](#the-machines-and-the-load) describes the machines and the load. Each row is one run of two jobs. **Background** means that four
servers join, four drain, 5,000 files of 256 KiB migrate and 1 GiB is restored, all from second 5. The builds also differ in other work on the data path.

| Build | Background | MiB/s | Slowest write, read (s) | Slowest small call (s) |
|---|---|--:|--:|--:|
| a02e94c | No | 2,089 | 2.6, 13.0 | 8.4 |
| | Yes | 1,461; 1,404 | 5.6, 3.6; 4.8, 3.7 | 7.5; 8.1 |
| 1. A queue for large packets (without the small jobs) | No | 1,760 | 3.1, 2.9 | |
| | Yes | 1,187 | 9.0, 3.0 | |
| 2. Clients hedge every slow shard | No | 1,375 | 3.8, 6.6 | 1.9 |
| 3. One slow shard per group, and shards on idle targets | No | 2,048 | 3.4, 2.0 | 1.1 |
| | Yes | 1,594 | 5.1, 2.3 | 3.0 |
| | Yes, and faults | 1,027 | 17.0, 2.5 | 4.1 |
| 4. Written files drain first; a faster pacer (without the small jobs) | Yes | 1,553 | 14.1, 1.7 | |
| 5. Slots weigh small files | No | 2,318 | 1.9, 2.5 | 0.6 |
| | Yes | 1,378; 1,605 | 6.5, 2.4; 4.1, 2.5 | 1.8; 1.9 |
| 6. A longer wait before whole copies (reverted) | Yes | 1,478; 1,585 | 5.5, 2.5; 7.8, 1.8 | 1.1; 2.1 |

The faults overlapped: one server at 20 Mbit/s, the leader's power loss, a rack of three cut off for 10 s, and two destroyed servers. That run was not
repeated. From build 4 on, 58 servers were left before the four joined. No run had a wrong byte or a failed call, and every drain ended.

## 1. Control messages waited in the run queue

Saturating reads made the leader declare healthy servers down, 20 times in two runs.

**Wrong guess: the tunnel's queue.** Its device holds 2,000 packets of 60 KB. But ping stayed under 200 ms on servers that were declared down, and a
sleeping thread on them woke on time. The delay was inside the process. Tokio's run queue is FIFO, it polls sockets and timers every 61 tasks, and a
connection's task encrypts megabytes in one poll. In a test, 69 MB were served between two polls of another task.

Large packets now pass a semaphore with two permits per thread, and yield while they hold one. No server was declared down without a fault in the next three builds' logs. A thread for
heartbeats alone was considered; references and activations would still have waited.

## 2. Avoiding slow servers caused a collapse, twice

The controller compared a saturated server's write rate (15 to 23 MB/s) with its peers' remembered read peak (98 MB/s), and quarantined eight healthy
servers. The clients' rule then hedged every shard with a long queue: they sent 1.9 bytes per byte instead of 1.25. [slow-targets.md](slow-targets.md) has the present rule.

## 3. Two files shared servers while others were idle

Placement knew only a file's own shards. Two files of 33 shards left about 17 of 62 servers idle, and a group writes at the rate of its second slowest shard.
New and moving shards now prefer targets that no other open file writes to. The preference is a flag and not a count, so a cluster in which all targets are
busy keeps its weights by free space and its copysets. The gain was not isolated: two runs without it and without the small jobs reached 2,254 and 1,927 MiB/s.

## 4. A drain reached the checkpoint last

The scan goes by file ID, so the newest file began to move 17 s after the drain, and the data to move grew from 1.4 to 3.9 GiB. Files that are being
written now go first, and skip the pacer. With the faster pacer, the drain ended at second 21 instead of 61.

## 5. Small files had no limit in bytes

A target took 256 small files at once, each of up to 4 MiB. Only the pacer had hidden that. Once it admitted more, the 5,000 files moved in 7 s, and the
clients sent 700 instead of 3,700 MiB/s meanwhile. A small file now counts once for each 16 KiB.

## Open: class weights for links and CPUs

While the background work runs, the clients still send only 1,300 to 2,300 MiB/s, against 3,200 before. The disks are idle, so their fair queues decide nothing. TCP and the
queue for large packets divide a server by connection, and it has about 60 connections from servers and 8 from writers. The next thing to try is a window for a
server's fetches that follows the class's share of the programs' bytes in flight.

The slowest writes hedge twice, fall back to three whole copies, and wait 3 to 4 s for those. Waiting longer for the last codeword (52869c3) reduced such writes
from 541 in one run to 244 in two, but not their maximum.

## Against the minimal program

On 32 of the servers, `placement` with `coded=8+2+1/2` reached 2,226 MiB/s, and stripefs 1,400 and 1,431 at build 2, which is 64%. Without
`fs.fuse.max_pages_limit`, at builds up to 1, it reached 1,001 to 1,195. 5b332e5 reached 464 and 576, and 255 with a presized file.

On a server, the tunnel took 43 to 48% of the samples, the loop device and its journal 11 to 14%, the runtime 17 to 21%, and the log's thread 15%.

## Ceph on 12 machines

Without `client_force_lazyio`, Ceph wrote the shared file at about 41 MiB/s, so that run was stopped. Its FUSE client also lost six of eight concurrent
appends, which the benchmark's barrier used.

## The machines and the load

Measured, before 0.5.0. Storage machines with one core in 20 racks, three metadata machines, and 16 client machines with 4 cores and 750 mounts. Two jobs of 512 writers each write 32 GiB
with `--mpi-order` at the default code, 8+2. Each mount also reads hot inputs and creates small files, once in 2 s. Of the servers, 58 are active at the start.

| Load | Runs | MiB/s, both jobs | Slowest write (s) | Slowest small call (s) |
|---|--:|--:|--:|--:|
| The jobs alone | 1 | 2,318 | 1.9 | 0.6 |
| Four servers join, four drain, 5,000 files migrate, and 1 GiB is restored under its readers | 2 | 1,378–1,605 | 4.1–6.5 | 1.9 |

Both drains ended before the writers. Background work [takes more than its share](../docs/known-issues.md) of these servers' CPUs.

[`many_mounts`](../bench/many_mounts.c) starts one process on each of the 750 mounts at once. In three runs, the slowest took:

| Calls on one shared file | Seconds |
|---|--:|
| Open, write 47,008 bytes and close | 2.1–2.9 |
| The same with `O_RDWR` | 2.0–2.6 |
| Read 64 KiB | 0.5–0.7 |
