# Direct writes

**Problem.** In runs of 15 s or more on disk, 1 MiB records were slower than in Ceph ([main-job.md](main-job.md#runs-of-at-least-15-s)).

All figures are MiB/s on a 32-vCPU virtual machine with Linux 6.18 and ext4 without a journal on one virtio disk. Builds are
without LTO, and other jobs were suspended. The disk's speed varies by 30% between minutes, so compare only neighbouring runs.

## Profile

The disk's counters during a 12 GiB `drain-growing`, with buffered writes:

| Counter | Value |
|---|---|
| Utilization, and requests in the queue | 98 to 99%, 15 to 19 |
| Bytes written per application byte | 2.28, of which 2 are the copies and 0.125 the data that was on the drained servers |
| Bytes read before the read-back | None |
| Flushes | 90 to 226 per second, one for each 11 MiB |
| Idle CPUs | 83% |
| The disk's rate | 1,167 to 1,516 for 12 s, then up to 2,565 |

So neither write amplification, flushes, queue depth nor the CPU was the limit. The disk was busy and slow. A C loop that
writes 64 MiB files in pieces of 2 MiB, with a flush every 8 MiB, shows what its speed depends on (2 to 9 s each):

| Writes, 8 threads unless stated | Rate |
|---|--:|
| Direct, from pages of 4 KiB | 1,127 (fio: 1,399 and 1,508) |
| Direct, from huge pages | 2,076 to 2,094 |
| The same with `fallocate` | 2,049, 2,423 and 3,168 |
| … from 1, 2 and 24 threads | 2,217, 2,034, 2,429 |
| … in pieces of 256 KiB and 8 MiB | 2,305, 2,135 |
| Buffered, evicted after each file | 1,657, 1,822 and 2,032 (fio, not evicted: 1,322) |

The disk serves one request at a time, and it is twice as fast with contiguous memory. Depth gains nothing, so io_uring cannot
either. The page cache supplies large folios only while memory is not fragmented, and must first
[fault them in](storage-engine.md#sustained-writes-the-page-cache-was-the-limit).
