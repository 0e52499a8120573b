# Speed of the write path

**Conclusion.** On tmpfs, rotated rows gained 40% for `segmented`, and preallocated segments 12 to 20%. The tail with 512
writers came from the kernel's inode lock. Small records and single writers missed their goals, because each write waits for
about seven thread wake-ups. Two decisions below were later reversed: saturated disks get [direct writes](direct-writes.md),
and [rustls has replaced our record layer](transport.md#the-record-layer-is-rustlss).

The first section describes 0.1.0. [kernel-cache.md](kernel-cache.md) replaced its delay of a burst of opens.

All figures are MiB/s on idle 32-core VMs, with 8 servers and 4 mounts. Unless stated, each is one run of 2 to 4 GiB, and
equal settings differed by up to 10%. Compare only within a table. "Small" is `small-strided`, and "wide" is `wide-strided`.
Variants were temporary patches unless a commit is named.

## The tail was the kernel's inode lock

With 512 writers, p99 was up to 34 times the median. We suspected the primary's 16 MiB window, back-pressure and FUSE's
queues; none needed a change. Linux decides that a write extends the file *before* it waits for the inode lock. Every
`open` resets the inflated size, so all 128 first writes of a mount queued for the exclusive lock. The last mount to get
through its queue paid 150 ms for each of them, because the others had filled the disk's queue.

Now the later opens of a burst wait up to 50 ms for the first write. While a write is pending, the mount raises the size
before each attribute reply of the burst, which makes the kernel discard that reply's size.

| Wide | Before | Median, p99, maximum (ms) | After | Median, p99, maximum (ms) |
|---|--:|---|--:|---|
| Disk | 814 | 268, 2,281, 3,084 | 1,561 | 285, 494, 610 |
| tmpfs | 1,585 | 64, 1,811, 2,052 | 2,441 | 176, 360, 503 |

Programs that open, wait at a barrier and then write still get the queue. Inflating while no write is pending would fix
that, but could give `lseek(SEEK_END)` a wrong answer. Having the mount lock its own inode would deadlock when it is killed.

## Disk I/O: buffered appends stay

| Engine variant | Small | Wide | Wide, read back |
|---|--:|--:|--:|
| Buffered (first and last run) | 584, 583 | 1,336, 1,292 | 4,080, 3,863 |
| `fallocate`, keeping the size | 592 | 1,326 | 4,209 |
| `fallocate` | 554 | 1,059 | 3,923 |
| `sync_file_range` after each batch | 465 | 1,179 | 4,201 |
| Both of the last two | 462 | 1,199 | 4,097 |
| `O_DIRECT` | 451 | 890 | 1,684 |
| `O_DIRECT` and `fallocate` | 464 | 836 | 1,758 |

The lead of `fallocate` on a loaded machine did not repeat. We did not build an io_uring engine: over three rounds, fio's
direct writes through io_uring reached 1,923 to 2,167, and buffered writes from 8 processes 2,774 to 3,633.

## Threads and wake-ups

A small write passes about ten thread wake-ups. Each row adds to the one above it, on tmpfs.

| Change | Small | Small, read | Wide | One 4 KiB write (ms) | Kept |
|---|--:|--:|--:|--:|---|
| None | 975 | 1,417 | 2,643 | 0.66 | |
| Spawn a FUSE task only when it is woken | 1,031 | 1,554 | 2,777 | 0.61 | Yes |
| The caller writes packets below 128 KiB | 880 | 1,647 | 2,625 | 0.49 | Below 16 KiB |
| A runtime per thread for a server's connections (`dfdb871`) | 835 | 1,701 | 2,640 | 0.56 | No |

In another run, the limit of 16 KiB kept the latency gain (0.61 to 0.52 ms) without the loss (988 and 974).

- Fewer threads were as fast or faster: 988, 1,087 and 1,115 small with the old default, 4 and 2 workers. Local nodes and
  FUSE sessions now have half as many.
- No gain beyond the noise: one connection per peer, transparent huge pages, a longer purge delay in the allocator, and
  allocating the next segment on another thread.
- We guessed that small records were limited by one hot object. Stripes of 1 MiB and 256 KiB gave 819 and 792 against 835.

## What limits tmpfs

Shares of all 32 CPUs while writing, with a runtime per thread, on a CPU without AVX-512:

| | Idle | AES-GCM | Copies in user space | CRC-32C | Copies in the kernel | Wake-ups | CPU s/GB |
|---|--:|--:|--:|--:|--:|--:|--:|
| Wide, 2,752 | 18% | 14% | 9% | 9% | 13% | 8% | 9 |
| Small, 824 | 44% | 4% | 3% | 2% | 3% | 14% | 20 |

Most copies in user space were rustls's. With small records, half of the busy time is in functions below 0.2% each; we
suspect cold caches, but the VM has no hardware counters to show it.

## Overwrites during a drain

`drain` falls to about 350. The disk's counters show 2,500 to 3,100 for the first 11 to 14 GiB and then 450 to 800, also
with no drain and with reclamation switched off. fio shows it too: 962 over 20 GiB. So we blame the host's write cache, and
not discards, which we suspected first: there were none while the writers ran. Two runs escaped the slowdown (904 with a
drain, 1,473 without), perhaps because recycled segments touch no new blocks. That is unconfirmed.

In that state, one write of a 10 GiB `drain-growing` took 5.2 s, with 512 MiB in flight. The host's write cache was a wrong
guess too; see [Long runs](#long-runs-measure-the-hypervisors-memory).

# Second attempt

These figures are from builds without LTO, on Linux 6.18 and 32 vCPUs with AVX-512. Other jobs were suspended, but the host
was shared and some tests kept running. Runs last 1 to 3 s, and equal settings differed by up to 25% between series.
`b8cb106` has most of the variants.

## A measured limit

`bench/peers/roofline` does the least that a write needs: FUSE, two TCP hops, and an append and a flush on each server.
Each stream has its own threads and files. It has no TLS, checksums, order, index or reads. On tmpfs, one run each:

| | Roofline | CPU s/GB | Median (ms) | stripefs | CPU s/GB | Median (ms) |
|---|--:|--:|--:|--:|--:|--:|
| 64 writers of 47,008 B | 3,355 | 6.4 | 0.64 | 1,100 to 1,290 | 13.7 to 16 | 1.8 to 2.0 |
| 512 writers of 1 MiB | 2,539 | 10.9 | 86 | 2,360 to 3,180 | 6.7 to 8.5 | 122 to 132 |
| One writer of 1 MiB | 199 | | 3.5 | 170 to 190 | | 4.2 to 5.1 |
| One writer of 4 KiB | 12 | | 0.30 | 4 | | 0.84 to 1.08 |

With 1 MiB records it is no upper bound, because it suffers from fresh memory like any other program (see below).
The better bound is the engine's write stage, which is serial per target at about 1.35 GB/s: 5.4 GB/s for 8 servers.

## What was kept

| Change | Small | CPU s/GB | 128 writers of 1 MiB | CPU s/GB |
|---|--:|--:|--:|--:|
| Before (series A) | 882–1,023 | 18.2–21.0 | 1,507–1,933 | 8.4–10.0 |
| Records without copies | 1,049–1,105 | 16.2–17.5 | 1,404–2,616 | 6.9–10.2 |
| … and sending from the thread that has the data | 993–1,268 | 15.1–19.2 | 1,556–2,873 | 7.0–9.5 |
| Before (series B) | 844–967 | 18.1–19.5 | 1,300–1,655 | 8.3–10.1 |
| Both | 1,080–1,131 | 15.5–16.0 | 1,658–1,894 | 7.6–8.6 |
| Both, with a copy in place of AES-GCM (a temporary patch) | 1,138–1,199 | 14.5–15.6 | 1,787–1,930 | 7.3–8.2 |

Each range is three alternating runs. So the two changes gain 16% with small records, and encryption now costs 4 to 5%.

- **Records without copies.** rustls runs the handshake and derives the keys; we frame records around aws-lc's AES-GCM.
  Copies in user space fell from 4.5% to 1% of all CPUs. Encryption rose from 2% to 4%, because it now takes the cache misses.
  Buffers are kept per thread: the allocator maps a page for each one of 256 KiB. This kernel has no TLS module.
  The unbuffered API of rustls panics if it is called again after an error with another input, so a test mutates handshakes.
- **Sending from the thread that has the data.** The first attempt sent 47 KB under the replica's lock, and lost. Now a thread
  sends once it has released its locks. Alone this gained 6% and 14% in two single runs, and nothing certain in series A.

## Small records: why the goal of 2,900 is missed

Timestamps along one write, as means in µs since the client sent it:

| | At the primary | Durable there | At the backup | Durable there | Committed | At the client |
|---|--:|--:|--:|--:|--:|--:|
| One writer of 4 KiB | 179 | 418 | 428 | 596 | 759 | 975 |
| 64 writers of 47,008 B | 514 | 1,053 | 944 | 1,510 | 1,755 | 2,153 |

No stage dominates, no thread is over half busy, and 42% of the CPUs are idle. Each hand-over costs 170 to 250 µs on an idle
machine, and twice that under load. Wake-ups and context switches take 27% of the busy time, and AES-GCM and CRC-32C 5%.

| Variant, against the default of its series | Small | CPU s/GB | Segmented |
|---|--:|--:|--:|
| Work stealing (the default) | 1,247 | 13.7 | 2,413 |
| Two workers, and block checksums before the engine's queue | 1,265 | 13.8 | 2,394 |
| Two threads with a runtime each | 1,366 | 12.0 | 2,259 |
| Four such threads | 1,091 | 14.6 | 2,458 |
| One such thread, two FUSE threads | 1,385 | 10.6 | 1,687 |
| One thread of each kind (another series) | 1,681 | 10.2 | |
| … each pinned to a core | 1,653 | 9.7 | |
| … pinned, with the engine polling for 300 µs | 1,896 | 9.8 | |
| … pinned, with stripes of 512 KiB | 1,960 | 9.3 | |
| One worker, polling sockets and the engine's queue for 300 µs (against 1,235 and 11.2) | 1,513 | 12.8 | |

Thread-per-core wins only with so few threads that large records lose 6 to 30%, so work stealing stays. Polling gained 15 to 23%
when each poller had a core, and lost 15 to 35% with default thread counts on a busy host. No variant came near 2,900. The
roofline gets there with a thread and a file per stream, which gives up group commit and does not scale to thousands of clients.

No gain: not waking a second engine thread beside a short flush (20% fewer context switches, the same rate), Reno instead of
BBR, huge pages, a shorter scheduler slice, stripes of 256 KiB with default threads, and one connection per peer.

## FUSE transports

`FUSE_TRANSPORT=… DATA_DIRECTORY=-` with the roofline discards the writes of 64 processes on 4 mounts. One run each.

| Transport | 47,008 B | CPU s/GB | 512 KiB | CPU s/GB | 47,008 B through both copies |
|---|--:|--:|--:|--:|--:|
| One descriptor | 15,620 | 1.91 | 40,989 | 0.71 | |
| Cloned descriptors (kept) | 14,808 | 1.93 | 39,496 | 0.72 | 3,355 |
| splice | 15,312 | 1.88 | 36,983 | 0.79 | |
| io_uring, threads pinned to their queue's CPU | 43,283 | 0.70 | 83,249 | 0.36 | 2,961 |

splice saves nothing, because encryption needs the data in memory. io_uring would save at most 1.2 of our 15 CPU s/GB, saved
none behind real I/O, and is off by default in the kernel. So it was built only for the roofline.

## Long runs measure the hypervisor's memory

A 10 GiB `drain-growing` on tmpfs fell from 3,700 to about 400 after 2 s, with two thirds of the CPUs idle. We suspected the
inode lock, TCP pacing and the drain. But a lone `dd` of 32 MiB to tmpfs beside it fell from 1,300 to 165–230 at the same time.
This VM returns free blocks of 2 MiB to its host (free page reporting). Once the smaller free blocks are used up, each new page
is a fault in the host. Six serial write stages at that rate give the 400. fio shows it too: 4,226 on its first 19 GiB, and
10,500 when repeated at once. On disk the growing page cache did the same, which the engine now
[avoids](storage-engine.md). A tail that spans both states says nothing about our queues: the median comes from the fast one.

The drain that ended after its writes was our fault; see [io-classes.md](io-classes.md#overwrites-and-growth).
The 5.2 s write on disk has not been reproduced, but no disk run of 10 GiB was repeated. At 4 GiB, `drain-growing` had a median
of 554 ms, a p99 of 1,208 and a maximum of 1,373. We did not build fair queueing between clients at the primary.

## Not solved

- **First writes after a barrier.** With 512 writers that open, wait for 100 ms and then write 2 GiB, the rate is 1,282 and p99
  1.3 s, 20 times the median. Each of them has chosen the exclusive lock before the mount sees any write. Inflating the size
  earlier makes the kernel discard the reply to a concurrent `lseek(SEEK_END)`, which then returns the inflated size.
- **One streaming process.** A call of 1 MiB takes 0.55 ms per hop, 0.5 to 1.1 ms in the engine and about 1.4 ms in FUSE. It went from
  5.5 to 4.7 ms. Sending it from the FUSE thread gained nothing. Splitting it into mutations would break the atomicity of a call
  within a stripe unit. Cut-through forwarding was not built: it can hide one hop, 12%, and the peers lead by 3 x because they
  return before anything is durable. The kernel splits larger calls into sequential requests of 1 MiB.
  The mount accepts 8 MiB if `fs.fuse.max_pages_limit` is raised, which we did not measure.

# Third attempt

Builds without LTO, on tmpfs. The host alternated between two states for minutes at a time: one 1 KiB write took about 0.6 ms
in one and 1.3 ms in the other. So small effects were compared on clusters that all stayed up and took turns within seconds.

## Three changes to the main job

Three alternating rounds, each on a new cluster: 4 GiB of `segmented` and 1 GiB of small records, not read back. Each row
adds to the one above it.

| | `segmented` | CPU s/GB | Small | CPU s/GB |
|---|--:|--:|--:|--:|
| Before | 2,395, 2,482, 2,734 | 5.0–5.8 | 1,361, 1,475, 1,543 | 11.2–12.4 |
| Rotated rows, and at most one pending wake-up in the engine | 3,357, 3,514, 3,528 | 5.6–5.7 | 1,493, 1,540, 1,638 | 10.2–11.9 |
| One engine thread while flushes are short | 2,961, 3,471, 3,645 | 5.0–5.4 | 1,410, 1,610, 1,626 | 9.8–11.2 |
| Preallocated segments | 3,829, 3,897, 4,243 | 5.1–5.5 | 1,474, 1,672, 1,759 | 9.9–11.5 |

**Rotated rows (+40%).** We had blamed the write stage for `segmented`, but a profile over time showed 6 to 8 busy cores for the
first 0.4 s, 20 in the middle, and under 10 at the end. Each rank's region was a multiple of a row of 8 units, so all 64
began on one object and left it one by one. Any power-of-two region does this. Now each row starts at a hashed object. A fixed skew per
row would only move the bad distances, so it was not built. Stripes of 256 KiB on top of the rotation gave 3,788 against 3,507 in one run.

**One engine thread (5% less CPU, no certain gain in rate).** A first run with a single thread gave 1,643 against 1,373 and 1,436 with small
records, which did not repeat. We kept it for the CPU time: the engine's `futex` calls fell from 2.0% to 0.3% of all CPUs.
A flush of 50 µs or more, as on any disk here, still overlaps the next batch.

**Preallocated segments (+12%).** The copy was only a sixth of the engine threads' time, and most of the rest was the kernel
allocating pages. The first attempt had found no gain in this. The reclamation thread now puts empty segments into the pool, whose accounting
and crash rules already exist. It does so only while flushes are short, because `fallocate` lost on disk in the first attempt.

On a slower host, 4 GiB of `drain-growing`, verified, ran at 2,006, 2,009 and 2,052 without preallocation, and at 2,344, 2,431 and 2,440
with it (+20%). That is 79 to 90% of `wide-strided` in the same rounds. The servers that take over a third replica gain most.
In one series on a fast host: `segmented` 3,868 against MooseFS's 937, `drain-growing` 3,280 against 4,002 without a drain, and
`drain` 3,267 against 3,946, each with p99 at 2.3 to 3.0 times the median.

## The tail

A copy of the benchmark recorded every write's start and duration, after the three changes.

| | Median, p99 (ms) | Writes above p99 that began in the first 100 ms | p99 in each later 100 ms |
|---|--:|--:|--:|
| `segmented`, 6 GiB | 13.8, 41 | 60% | 31 to 45 |
| Small, 3 GiB | 1.7, 8.1 | 31% | 9 until 0.6 s, then 4 to 11 |

Before the rotation, p99 of `segmented` was 5.9 to 9.2 times the median. In runs of a second it is still 3.9 to 5.7 times, because
the start is over 1% of their writes. The first write to each of a file's two components waits for its allocation and for up to three TLS handshakes in turn.
Those used P-384, the default of rcgen. With P-256 the two writes took 14 to 21 and 21 to 27 ms on a new cluster, against 24 to 28 and 29 to 36.
The rate of small records then rose by half within 0.9 s, probably because the ranks begin in one stripe unit and drift apart.

## What TLS costs, and whether our record layer pays

The prototype used the unbuffered API of rustls with the same buffers, batching and system calls. That API still allocates and
copies each record in both directions. The third variant copies in place of AES-GCM.

| | Small, new clusters | CPU s/GB | `segmented` | Small, median of 5 turns on a slow host | CPU s/GB |
|---|--:|--:|--:|--:|--:|
| Our record layer | 1,410, 1,610, 1,626 | 9.8–11.2 | 2,961, 3,471, 3,645 | 930 | 17.8 |
| rustls, unbuffered | 1,195, 1,386, 1,414 | 11.6–13.3 | 2,953, 3,202, 3,354 | 847 | 19.1 |
| No encryption | | | | 950 | 16.1 |

With small records rustls was slower in all 8 pairs, by 2 to 24%, so the record layer stays. With 1 MiB records the difference is within the
noise (`drain-growing`: 1,840 to 2,022 against 2,006 to 2,052). Encryption costs about 10% of the CPU time and 2% of the rate. A second review against RFC 8446 found no fault in nonces,
key updates, limits, padding or truncation. It found that a read after an error would have skipped the refused record. No caller did that, and the reader now refuses.

## Small records and single writers: still missed

Of the busy time with small records, wake-ups and context switches take 19%, tmpfs 16%, and AES-GCM and CRC-32C 7%. Almost half of the CPUs
are idle, because each of the 64 writers waits for a chain of seven thread hops. Upper medians of four turns, against 1,069, 866 and 6,716 for the default:

| Variant | Small | One 1 KiB write (µs) | One unaligned 1 MiB write (µs) |
|---|--:|--:|--:|
| Stripes of 1 MiB | 1,133 | 880 | 5,865 |
| Stripes of 256 KiB | 948 | 968 | 5,398 |
| One FUSE thread | 1,049 | 1,148 | 7,063 |
| One worker per mount | 1,060 | 1,067 | 7,890 |
| One worker per server | 1,069 | 1,039 | 6,504 |
| The connection's thread runs an idle engine's stages | 1,011 | 851 | 6,311 |
| Reno instead of BBR | 1,001 | 976 | 6,358 |

Turns of one variant differed by up to 80%, so none is a certain gain. Running the stages on the connection's thread removes a hop, and took 472
against 689 µs once on a fast host. It was dropped, because a stalled disk would then silence the connection and hide which target is at fault.
Not zeroing the buffer before decryption gained nothing either.

Traces of the scheduler and of system calls, which slow each call a little:

| µs since the call | Mount sends | Primary has it all | Backup has it all | Backup's write is flushed | Returns |
|---|--:|--:|--:|--:|--:|
| 1 KiB | 121 | 177 | 309 | 381 | 599 |
| 1 MiB, aligned | 1,032 | 2,540 | 3,620 | 4,880 | over 4,960 |

- **1 KiB.** There are seven wake-ups on the path, and the roofline has six. The two appends and flushes take under 15 µs each.
- **1 MiB.** The call is the sum of about ten passes over cold memory, of 0.1 to 0.9 ms each. An unaligned buffer adds a second request, for 0.7 to 1.5 ms.
  The kernel ran the primary on the sender's core, only after the last byte was sent. So cut-through forwarding would have little to overlap here, and was not built.
  Stripes of 256 KiB split the call over four servers, which is the most that splitting could gain: 20 to 27%, and still short of Ceph's buffered rate.
  They are not the default, because a request of 1 MiB would no longer be atomic, and small records lost.
- **Creates.** Of 1.9 ms, 0.5 is FUSE and the mount, 0.4 is the leader until it sends the entry, 0.5 the follower, and 0.5 the leader until it replies. The three
  flushes take 2 µs each; the rest is handovers between tasks and threads. One worker per runtime gave 3.0 to 4.4 ms, against 2.7 to 4.0 with four.
- **Cold random reads.** A read of 4 KiB took 350 to 500 µs in the trace, of which the store is 35. The rest is five wake-ups.
