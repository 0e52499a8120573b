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
