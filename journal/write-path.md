# Speed of the write path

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
- FUSE over io_uring was not built: it is off by default in the kernel, and its library lacks the store notification.

## What limits tmpfs

Shares of all 32 CPUs while writing, with a runtime per thread, on a CPU without AVX-512:

| | Idle | AES-GCM | Copies in user space | CRC-32C | Copies in the kernel | Wake-ups | CPU s/GB |
|---|--:|--:|--:|--:|--:|--:|--:|
| Wide, 2,752 | 18% | 14% | 9% | 9% | 13% | 8% | 9 |
| Small, 824 | 44% | 4% | 3% | 2% | 3% | 14% | 20 |

Most copies in user space are rustls's, so TLS takes about a quarter of the busy time with large records. We did not run
without it. A record layer of our own could remove those copies, but not reach 4 x the peer. With small records, half of
the busy time is in functions below 0.2% each; we suspect cold caches, but the VM has no hardware counters to show it.

## Overwrites during a drain

`drain` falls to about 350. The disk's counters show 2,500 to 3,100 for the first 11 to 14 GiB and then 450 to 800, also
with no drain and with reclamation switched off. fio shows it too: 962 over 20 GiB. So we blame the host's write cache, and
not discards, which we suspected first: there were none while the writers ran. Two runs escaped the slowdown (904 with a
drain, 1,473 without), perhaps because recycled segments touch no new blocks. That is unconfirmed.

In that state, one write of a 10 GiB `drain-growing` took 5.2 s, with 512 MiB in flight. We have not profiled it.
