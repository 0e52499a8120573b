# CPU time and latency of the default write path

**Conclusion.** Encryption without copies saves 4% of the nodes' CPU time with 1 MiB records, and one checksum pass less saves under 1%.
That is far from a minimal prototype with the same scheme, which needs a quarter less with those records and half as much with small ones. Polling nearly doubles the rate of one writer of 8 KiB, and
awaits a measurement on an idle machine. More session threads, fewer of them, a cache in front of the allocator and huge pages gained nothing.

**Problem.** On tmpfs and 32 idle cores, 0.4.0 reached 63 to 82% of that prototype, which has no index, retries or flow control.

**Method.** Builds without LTO, 8 servers, 4 mounts and tmpfs, on 16 vCPUs of a Zen 5 virtual machine. Compilers took up to two thirds of those CPUs:
one binary gave one writer 220 to 540 MiB/s, and the CPU time per GB varied by 20%. So small effects are shares of a profile of the nodes, in which the kernel's
work is the constant. For the rates, all clusters stayed up and took turns five or seven times; they are medians.

## Profile

Percent of the CPU time of mounts and servers with 512 writers, before the changes:

| | 1 MiB | 47,008 B |
|---|--:|--:|
| Allocating and filling tmpfs pages | 26 | 15 |
| `sendto` and `recvfrom` | 17 | 13 |
| Page faults | 4 | 2 |
| The rest of the kernel: FUSE, wake-ups, context switches | 13 | 18 |
| AES-GCM | 5 | 4 |
| CRC-32C | 5 | 2 |
| Copies in user space | 8 | 6 |
| The allocator | 4 | 7 |
| All other code, with no function above 1 | 18 | 33 |

## What each change gains

| Change | Measured in | Without | With | Kept |
|---|---|--:|--:|---|
| Encryption between the caller's buffer and the socket's | 1 MiB: AES-GCM, copies and allocator, % | 17.5, 16.9, 17.2 | 15.6, 15.9, 13.6 | Yes |
| | … the kernel's share, % | 60.0, 60.4, 59.9 | 62.6, 62.5, 66.4 | |
| | 47,008 B: the kernel's share, % | 48.4, 47.4 | 49.6, 48.9 | |
| The write's checksum from those of its fragments | 1 MiB: CRC-32C, % | 4.4, 4.8, 3.6 | 4.1, 3.9, 3.7 | Yes |
| Each thread reuses its last freed blocks up to 1 KiB | 47,008 B: the allocator, % | 6.8, 6.7 | 5.4, 5.3 | No |
| Stripe units of 16 MiB; 64 MiB | 512 x 47,008 B: servers' CPU s/GB | 3.84 | 3.54; 3.25 | No |
| | 64 x 47,008 B: MiB/s | 754 | 718; 608 | |
| 8; 16 session threads, parked unless the load needs them | One mount, 128 x 1 MiB: MiB/s | 1,446 | 1,540; 1,513 | No |
| | One mount, 128 x 47,008 B: its CPU s/GB | 3.69 | 3.98; 4.03 | |
| Down to one session thread at a low load | 512 x 47,008 B: mounts' CPU s/GB | 3.64 | 3.47 | No |
| | 512 x 1 MiB: MiB/s | 2,753 | 2,413 | |

- **The record layer.** rustls keeps the handshake and the key schedule. We own the nonces and the key updates again, which
  [was rejected before](transport.md#the-record-layer-is-rustlss). AWS-LC's TLS key refuses a nonce that does not advance, and the tests exchange records and key updates with rustls.
  We expected to save all 6% of the copies, but the cipher now takes their cache misses.
- **Checksums.** A fragment that changes in the client's memory after the first pass is now refused; before, it got a new checksum. The server keeps two passes.
  The first rejects a client's bad data. The second, just before the write to the disk, blames the server's own memory before anything is acknowledged.
  It takes 1% with small records. Block checksums from the first pass would reveal such damage only at the next read or scrub.
- **Wide units** put a batch's references on fewer objects, but also put all inline writes of a few ranks on one primary. The default stays at 4 MiB.
  Their 15% of the servers' time, 7% of the total, also indicates what one request for each object could save. That was not built; it gained the prototype 4%.
- **Session threads.** Four take about 0.6 CPU s/GB, so they would limit a mount at 6 to 7 GB/s (calculated), which 16 shared CPUs do not reach. A first rule, which compared each
  request's read time with its handling time, lost 25 to 35%. The commit "Run as many session threads as the load needs" has the second.
- **The allocator's cache** is in the commit "Reuse each thread's last freed small blocks". We had blamed mimalloc's order of reuse for cache misses; 1.4% do not pay for unsafe code there.
- **No gain beyond the noise,** in two runs each: huge pages for the heap, never returning free memory, one data connection per peer, and sending fragments from the thread that has encoded them.
  Since the first two gained nothing, we built no pool of buffers. AWS-LC already uses VAES on this CPU, and [`ring` gained 3%](coded-path.md#cpu-time-of-a-write) on one without AVX-512.

Three alternating runs of 2 GiB against 0.4.0's data path, with every byte verified, show no loss for reads. The newer build has other changes too.

| MiB/s | Before | After |
|---|--:|--:|
| `wide-strided`, written | 1,791, 1,624, 1,737 | 1,908, 2,098, 1,648 |
| … read back | 2,328, 2,856, 3,107 | 2,810, 2,753, 3,047 |
| `small-strided`, written | 551, 575, 673 | 586, 685, 710 |
| … read back | 1,781, 2,195, 2,358 | 2,211, 2,652, 2,675 |

## A second look

The same machine, with a load average of 50 to 200 from other work, and TCP's BBR. The rates are of three alternating runs; CPU times are medians in s/GB.

| | 0.4.0, with LTO | `8e4ad8fc`, without | With the changes below, without |
|---|--:|--:|--:|
| 512 x 47,008 B, MiB/s | 1,124, 1,127, 1,056 | 1,038, 1,004, 1,041 | 985, 1,079, 1,183 |
| … mounts + servers | 3.72 + 4.08 | 4.01 + 3.95 | 3.95 + 4.29 |
| 1 x 8 KiB, MiB/s | 12.1, 7.2, 11.7 | 6.2, 8.6, 7.1 | 10.0, 5.8, 5.7 |
| … context switches per call | 9.2 | 9.9 | 9.7 |

- **One writer of 8 KiB** is not shown to have regressed. Half an hour earlier, the same binary of 0.4.0 gave 5.8, 7.3 and 6.8 with 10.3 switches, and a later one 11.9, 9.8 and 12.9 with 9.9.
- **Small records** take 8 to 11% more CPU time in the mounts than in 0.4.0, also if both builds have LTO. The tracing of slow calls is new there, with a timer and several allocations for each write.
  It is the suspect, but was not measured by itself.
- **No check for a dead process in a synchronous write.** Each poll of a write called `kill(pid, 0)`, which took 1.4% of the nodes' samples with small records. Only an asynchronous request can outlive its process. Kept; the gain is below the noise.
- **One request for each object** was again not built. With small records, the servers spend 3.8% of the nodes' samples in `handle_call` and 2.5% in `receive_message`, and the mounts 1.7% in `transfer_data`.
  A batch would save part of those 8%, and keep an entry, an index update and a handover record for each write.
- **Pooled buffers** were not built either. Page faults take 0.9% with 1 MiB records, and the copy out of the request's buffer 2.2%.
- **Session threads.** One mount on 16 vCPUs wrote 128 x 1 MiB at 1,657, 1,669 and 1,742 MiB/s with 2, 4 and 16 threads, for 1.40, 1.42 and 1.56 s/GB. So one thread for 8 CPUs suffices, and more cost CPU time.
  A mount now has that ratio from 40 CPUs on, up to 8 threads. No such machine was measured.
- **Congestion control.** Two writers of 8 MiB reached 582 to 668 MiB/s with BBR and 655 to 768 with Reno in five runs each, for 1.60 and 1.24 s/GB in the mounts. One writer of 1 MiB gained nothing. The choice stays with the site.

## Polling

A write of 8 KiB waits for seven wake-ups. In the commit "Poll briefly before sleeping while the CPUs are idle", a tokio worker polls the runtime's epoll
descriptor before it parks, and a log thread polls for its notification. These are five alternating runs in a minute in which other processes took 12 to 19% of the CPUs.
A thread polled after any one wait below 2 ms (4 ms in the last row), whatever the machine's load.

| One writer | 8 KiB, calls/s | Nodes' CPU s/GB | 1 MiB, MiB/s | Nodes' CPU s/GB |
|---|--:|--:|--:|--:|
| The prototype, without polling | 2,387 (2,282–2,810) | 41 | 467 (417–558) | 3.4 |
| No polling | 1,405 (1,242–1,996) | 110 | 397 (295–411) | 5.5 |
| Up to 0.5 ms | 2,659 (2,006–3,560) | 225 | 351 (321–361) | 10.9 |
| Up to 2 ms | 2,779 (1,444–3,890) | 257 | 350 (301–382) | 20.6 |

200 µs gained nothing, because the waits are longer until all threads poll. Beside the compilers, polling gained nothing with `sched_yield` and lost up to two thirds without it.
So the commit polls for 1 ms, only after 16 consecutive shorter waits, and only while at most half of the CPUs are in use. That rule has not been measured, so the commit is reverted.

A later run on an idle host gave 13.3 against 9.8 MiB/s for one writer of 8 KiB, at 50% more CPU time per byte. Polling stays out: a compute node's CPUs belong to the job, so the rule would
keep it off there. It would also have been off in the runs of [the second look](#a-second-look), in which one binary varied by more than that gain.
