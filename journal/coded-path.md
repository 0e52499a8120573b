# Speed of coded writes and reads

**Conclusion.** On one disk, 512 writers reach the rate of a minimal program with the same scheme, and
[the disk is the limit](#drain-mpi-on-disk). On tmpfs and with one writer the goals are missed, and reads are slower than with two copies. There
[the CPUs are the limit](#cpu-time-of-a-write), and each MiB costs five requests where it cost one or two. No single variant gains over 11%.
Fragments stay at 128 KiB or more. [The last section](#the-main-job-beside-ceph-on-one-disk) has the result.

The variants of the second round are in `c4d5654`. They ran in random order, three times each, with 8 servers and 4 mounts. Figures are median MiB/s.
"8 cores" is a virtual machine with AVX-512 and builds without LTO, whose speed changed by up to 2 times between series. "32 cores" has VAES without AVX-512, and release builds.

## Goals

Against 0.1.0, at `f9b6d07c` on 32 cores:

| Goal | Result | |
|---|---|---|
| Disk: 1.6 times, and twice Ceph | `drain-mpi` 2.6 and 2.7 | Met |
| | `drain-growing` 2.2 and 1.5 at `77bdbd2`, with 97% of the minimal program; not repeated | Met |
| | `drain` 1.37 and 1.31 | **Missed** |
| At most 1.45 disk bytes per byte | 1.35 to 1.38 | Met |
| 16 servers at 8+2: faster than two copies | 2.2 times | Met |
| tmpfs: 1.7 times | `drain-mpi` 1.68, `drain-growing` 1.46, `drain` 1.34 | [Missed](#cpu-time-of-a-write) |
| Writers keep 90% during a drain | 90 to 91% growing; 90, 85 and 90% overwriting | Met by the medians |
| A growing file's drain ends first | Always on one machine; [0.8 s late on 12](shard-syncs.md#the-pace-of-a-copy) | Missed there |
| One writer and `cp`: 2 times | 1.41 and 1.44 | [Missed](#latency-of-one-writer) |
| Cold read: 90%; 60% with a server down | 97% by the medians, but 88, 82 and 97% by round; 88% | [Marginal](#cpu-time-of-a-read); met |
| Small files and reads at equal protection: 95% | See below | Missed in part |

**`drain` on disk** runs wholly in the disk's slow state, because its first pass uses up the allowance. From the counters, the overwrites and the copy then wrote 1.4 bytes per byte at about
670 MiB/s, and 0.1.0 wrote 2.7 at about 920. Under 4 of the 32 cores were busy. So we write half as much, but get less from the disk. This disk is
[slow only for new blocks](direct-writes.md#profile), and a coded segment is reused up to 9 s after its last overwrite: 4 for the free and 5 for the checkpoint.
We suspect that delay, and did not try a shorter one.

| `bench/workloads` on tmpfs, per second | stripefs | 0.1.0 |
|---|--:|--:|
| `write-1k`; `write-8k` | 1,743; 1,806 | 1,858; 1,805 |
| `read-1k-cold`; `read-8k-cold` | 24,519; 26,882 | 19,940; 33,700 |
| `read-1k-warm`; `read-8k-warm` | 24,385; 34,495 (15,699–38,990) | 26,167; 51,449 |
| `random-4k-cold`, which needs a second round trip; warm | 2,486; 49,814 | 3,055; 48,429 |
| `stat-cold`; `open-read-cold` | 23,416; 7,366 | 14,401; 7,304 |
| `create` | 446, 483, 1,046 | 981, 978, 1,033 |
| `unlink` | 491, 462, 930 | 1,003, 987, 1,053 |

The warm reads, creates and unlinks were not profiled. That commit still had the [kernel's directory cache](small-files.md), which was reverted afterwards.

## CPU time of a write

µs per MiB with 512 writers on tmpfs, from `perf record -a -g` on 8 cores, all of which were busy:

| Work | Coded | Bytes that it touches per byte | With two copies, calculated |
|---|--:|--:|--:|
| Allocating and filling tmpfs pages | 1,263 | 1.25 | 2,020 |
| TCP, both ends | 846 | 1.25 | 1,350 |
| AES-GCM, both ends | 379 | 1.25 | 610 |
| CRC-32C | 258 | 4.75 | 270 |
| The kernel's and the mount's copy of the request | 372 | 1 | 372 |
| Page faults for 512 MiB in flight | 378 | 1 | 378 |
| The copies within rustls | 256 | 1.25 | None in 0.1.0 |
| The allocator | 240 | | |
| All other code of the nodes, with no function above 30 | 1,220 | | |
| Wake-ups, interrupts, the benchmark's generator, and 50 for the code | 750 | | |
| Total | 5,962 | | 6,700 for 0.1.0, in the next series |

Only the first three rows shrink with coding, by 2 / 1.25 = 1.6. The first six, which every implementation with FUSE, TLS and checksums has, allow 5,000 / 3,500 = 1.43.
So **1.7 times on tmpfs needs 3,940 µs, which leaves 440 for everything else**, of which the generator takes 140. The minimal program gains 1.26 there.

| Variant, each by itself, on 32 cores | `drain-growing`, 6 GiB | CPU s/GB | Read back | One writer |
|---|--:|--:|--:|--:|
| None (six runs) | 3,355 (2,680–3,463) | 7.6 | 4,768 | 298 |
| AES-GCM from `ring`, which uses VAES without AVX-512 | 3,462 (3,361–3,574) | 7.3 | 4,939 | 332 |
| A stack of freed large buffers in front of the allocator | 3,386 (3,248–3,453) | 7.5 | 4,849 | 310 |
| The thread that has a fragment encrypts and sends it | 3,377 (3,304–3,439) | 7.6 | 4,634 | 285 |
| One data connection per server | 3,297 (3,130–3,396) | 7.7 | 4,694 | 326 |
| `SCHED_BATCH` for the log's threads | 3,219 (3,147–3,493) | 8.0 | 4,805 | 309 |
| No preallocated segments | 3,006 (2,906–3,017) | 7.6 | 4,570 | 285 |

3% do not pay for a second cryptographic library. On 8 cores, huge pages for the whole heap gave 8% with 512 writers and nothing with 64; on 32 cores 2%.
Never returning free memory gave 3 to 4%, and CUBIC in place of BBR nothing. With three servers on each core, `SCHED_BATCH` did not change the rate either.

**Wrong guesses.** We expected cold buffers to dominate, but neither reusing them nor sending from the thread that had written them gained anything.
A long `drain` on tmpfs seemed to show a cost of ours, but 36% of its CPU time was the first touch of memory that the virtual machine had returned to its host.

## Latency of one writer

The median write of a trace of all system calls, on 8 cores. Tracing about doubles it.

| ms since the call | Event |
|--:|---|
| 0.6 | The mount has read the request. |
| 1.7 | It has copied, checksummed and encoded the data, and encrypted the first fragment. |
| 2.4 | Five servers have received their fragments, in parallel. |
| 3.7 | The mount has all five replies. |
| 5.2 | The reference is committed: four messages and six wake-ups. |
| 5.6 | The call returns. |

Coding shortens only the transfers and appends, which are 36% of this, and adds the reference's 27%. In the same minutes the minimal program gained 1.11 times from coding
(412 against 371, and 277 against 250), and stripefs 1.12 to 1.26. So 2 times is out of reach while a write is durable when it returns.

| `fs.fuse.max_pages_limit`, on 8 cores | 256 | 2,048, as the package sets it |
|---|--:|--:|
| One writer of 1 MiB from a `malloc` buffer | 226 | 221 (202–292) |
| 512 such writers | 1,455 | 1,474 |
| One writer of 8 MiB | 306 | 543 |

So the split of 16 bytes costs nothing that we can measure, and the limit matters for larger calls, whose stripe units then run in parallel.

## CPU time of a read

µs per MiB with 512 readers of an uncached file on disk, on 8 busy cores, before the changes below:

| | MiB/s | Disk requests per MiB | TCP, AES-GCM, CRC and FUSE | Copies | Allocator | Wake-ups | File system | The rest |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 0.1.0 | 3,321–3,857 | 2.1 | 1,261 | 124 | 55 | 104 | 61 | 420 |
| Coded | 2,563–2,848 | 8.1 | 1,253 | 344 | 181 | 202 | 174 | 884 |

Coding saves a read no byte, so four more requests and the copies of rustls can only make it slower. 90% would leave them 225 µs, and they took 1,010.

| Change, each by itself | Without | With |
|---|--:|--:|
| A fragment and its checksums in one direct read | 1,346 | 1,488 |
| Huge pages for direct I/O. The allocator had turned them off for the whole process, in 0.1.0 too. | 1,424; writes 1,283 | 1,488; 1,398 |
| The reply to the kernel comes from the fragments' buffers | About 110 µs per MiB | Not measured by itself |

## Choice, hedging and fragment size in random order

128 writers of 1 MiB on tmpfs and 8 cores, with the [one rule for slow targets](slow-disks.md). The choice now includes that rule, which also replaces a running transfer.

| | 7 equal servers | One of 8 at 12 MiB/s, for 3 s | Its slowest write (ms) |
|---|--:|--:|--:|
| Both (kept) | 1,382 | 1,045 (981–1,367) | 492–1,211 |
| Choice alone | 1,426 | 1,349 (1,267–1,424) | 421–565 |
| Hedging alone | 1,550 | 1,087 (1,071–1,208) | 1,166–1,302 |
| Neither | 1,395 | 220 (147–383) | 3,414–3,739 |

Each gains 5 to 6 times by itself. Hedging adds nothing to the choice here, and two of its three runs were worse. It stays for single late transfers, such as a
retransmission, which the rule notices only after 0.3 to 0.6 s.

64 writers of 512 MiB on disk, with the read-back in parentheses. Small writes did not yet share codewords.

| Smallest fragment | Records of 128 KiB | 256 KiB | 512 KiB |
|---|--:|--:|--:|
| None: two copies | 655 (966) | 673 (1,007) | 754 (1,131) |
| 32 KiB | 412 (480) | 626 (662) | 792 (672) |
| 64 KiB | 491 (624) | 681 (594) | 724 (745) |
| 128 KiB (kept) | inline: 616 (931) | 668 (746) | 765 (718) |
| 256 KiB | inline: 584 (902) | inline: 753 (1,037) | 739 (787) |

Coding loses 25% or more at 128 KiB, and breaks even from 256 KiB, which is the threshold.

# First round

Its variants are in `651819f`. Unless stated, each figure is the median MiB/s of three alternating runs, built without LTO, with 8 servers
and 4 mounts on an 8-core virtual machine. **The variants always ran in the same order**, and these machines
[slow down on fresh memory](write-path.md#long-runs-measure-the-hypervisors-memory). Two settings that both leave a record inline
differed by up to 1.8 times on tmpfs, so smaller differences in write rates prove nothing.

## `drain-mpi` on disk

| 12 GiB, MiB/s in the order of the runs | Coded | 0.1.0 | Ratio of medians |
|---|---|---|--:|
| `77bdbd2` | 1,116, 976, 980 | 471, 1,014, 1,011 | 0.97 |
| `3cf2a36` | 1,040, 1,064, 1,057, 969, 995, 962 | 823, 359, 1,039, 1,087, 785, 372 | 1.27 |
| … the disk's own rate | 1,422, 1,448, 1,445, 1,332, 1,361, 1,314 | 1,843, 825, 2,292, 2,422, 1,794, 845 | |

We suspected that the way in which fragments reach the disk costs bandwidth. Samples of each second show otherwise. Both versions write about 13 GiB at
2,200 to 3,300 MiB/s, and then about 430 with the disk fully busy, whatever the request size. That looks like a burst allowance of the host. The runs
above followed each other without a pause, so each inherited a state from the other version, and 0.1.0 writes 27 GiB where a coded run writes 16.

With `sync; sleep 35` before every run, `8b3f2bb` gave 1,058, 1,065, 1,075 and 859, and 0.1.0 gave 359, 348, 357 and 381: a ratio of 2.97. That exceeds the ratio of
the bytes, 1.65, because more of the coded file fits the allowance. One pair of runs within the allowance, on a loaded machine and with 8 and 6 GiB, gave 2,025 and 1,071.

## Choice and hedging

128 writers of 1 MiB on tmpfs. The slow server has `bandwidth_limit = 12`.

| | 7 equal servers | One of 8 is slow | Its slowest write (ms) |
|---|--:|--:|--:|
| Both (kept) | 1,195 (637–1,286) | 1,264 (288–1,324) | 300, 321, **6,753** |
| Hedging alone | 1,774 | 1,426 | 255–318 |
| Choice alone | 1,709 | 429 | 1,732–2,156 |
| Neither | 1,765 | 76 | 3,917–4,418 |

"Hedging alone" still avoids a shard that was late three times in a row. By itself the choice gains 5.6 times, and hedging 19 times. We
could not show that the choice adds anything to hedging. The kept variant ran first in each round, after the one that frees the least memory; we
suspect that of its lower rates. The write of 6.8 s, in the first round, is unexplained.
On a loaded 32-core machine it did not recur in 11 runs (at most 263 ms), and with the order reversed, both gave 1,577 and hedging alone 1,501.
The choice stays because it costs no bytes, whereas hedges used their whole budget of 5% on a machine with overloaded CPUs.

## Fragment size and inline threshold

The threshold is twice the smallest fragment. 64 writers of 512 MiB on disk; the read-back is in parentheses.

| Smallest fragment | Records of 128 KiB | 256 KiB | 512 KiB | One writer of 256 KiB |
|---|--:|--:|--:|--:|
| None: two copies | 548 (910) | 698 (1,605) | 905 (1,882) | 97 |
| 32 KiB | 402 (549) | 588 (1,008) | 895 (1,418) | 70 |
| 64 KiB | 426 (554) | 662 (1,122) | 568 (1,316) | 62 |
| 128 KiB (kept) | inline: 535 (798) | 513 (792) | 463 (1,286) | 53 |
| 256 KiB | inline: 514 (793) | inline: 645 (1,089) | 437 (1,392) | inline: 62 |

Records of 128 KiB are faster inline. At 512 KiB, three rows run the same 4+1 code and span 463 to 895, so the series cannot rank them.
These runs were bound by the CPU, where coding gains nothing up to 512 KiB. The threshold stays at 256 KiB for the space, and 128 KiB is the
largest size that gives a write of 1 MiB all of 8+2.

## One writer

| Variant, on tmpfs | 1 MiB | From a `malloc` buffer | `cp` |
|---|--:|--:|--:|
| 0.1.0 | 205 (92–225) | 128 | 123 |
| Coded | 210 | 195 | 197 |
| One data connection per server | 210 | 177 | 198 |
| The caller's thread encrypts and sends each fragment | 213 | 175 | 159 |
| The allocator keeps free memory for 10 s | 207 | 141 | 210 |
| Two data fragments | 221 | 158 | 215 |

None was kept. On 32 cores the ratio to 0.1.0 is 1.5. A trace of system calls on a loaded machine divided a median write of 5.7 ms into 0.9 in
the program and FUSE, 0.8 to copy, checksum and encode, 2.1 for the fragments and 1.9 for the reference. The scheduler ran most of the five
transfers on two cores. Wake-ups and context switches were 18% of the CPU time, AES-GCM 4%, all CRC passes 2% and the code 0.3%. So the checksum of the
whole piece, which only an inline attempt needs, was left in.

The trace also showed that a fragment of 256 KiB exceeded the TLS buffer by its headers. With 272 KiB it takes one system call on each side
instead of two, for no gain in time that we could measure.

The last 16 bytes of a write from a `malloc` buffer are one inline mutation, on the connection without file data. The rest keeps its
code, and a read gets the 16 bytes with the reference.

## Cold reads

64 readers of 4 GiB that were written from `malloc` buffers, on disk:

| | All servers | One server down |
|---|--:|--:|
| 0.1.0 | 3,429 | 3,155 |
| Direct reads from 256 KiB, which these fragments miss by 4 bytes | 2,312 | 1,822 |
| Direct reads from 120 KiB (kept) | 2,396 | 2,303 |

That is 70% against the goal of 90%, and 67% with a server down against 60%. It was not profiled.

Six models of a hard disk (6 ms per seek, 220 MB/s) gave 64 readers 287 with 0.1.0, and 185 with fragments. Reading an aligned 8 MiB of the
log at its second cache miss gave 308, and was discarded before it reached main. Reading ahead within the shard gave 406, and is kept.

## The main job beside Ceph on one disk

Up to 512 processes write one file through 4 mounts, while 2 of 8 storage servers are drained.
[bench/README.md](../bench/README.md) defines the cases. stripefs runs at default settings: durable writes, [coded 4+1](../docs/operator/coding.md) if they are
large, coherent reads and TLS. `baseline` is 0.1.0, with two copies. CephFS (`LAZYIO=1`) buffers writes in the client and gives up coherence.

**On disk, `drain-mpi` is 2.6 x as fast as with two copies, and 2.7 x as fast as Ceph. Overwrites gain 1.3 to 1.4 x.**

![Write bandwidth on disk](main-job.svg)

MiB/s, as the median and range of three alternating runs; Ceph on 8 servers ran once. Sizes are in GiB. Every byte was verified.

| | Case | Size | stripefs | `baseline` | Ceph, coded | Ceph, replicated |
|---|---|--:|--:|--:|--:|--:|
| Disk | `drain-mpi` | 12 | 1,012 (956–1,175) | 384 (353–397) | 374 | 345 |
| | … on 16 servers, with 8+2 or Ceph's three copies | 12 | 835 (823–859) | 377 (354–395) | 394 (376–483) | 245 (224–250) |
| | `drain` | 12 | 469 (453–502) | 343 (319–351) | 271 | 357 |
| | `restart`, reading | 2 | 2,582 (2,182–2,689) | 2,665 (2,662–3,063) | | |
| | `restart-degraded`, reading | 2 | 2,335 (2,161–2,526) | 2,142 (1,981–2,981) | | |
| tmpfs | `drain-mpi` | 6 | 3,196 (3,016–3,275) | 1,900 (1,843–1,912) | | |
| | `drain-growing` | 6 | 3,443 (3,065–3,492) | 2,362 (2,318–2,417) | | |
| | … on 6 servers without a drain | 6 | 3,795 (3,398–3,872) | | | |
| | `drain` | 6 | 3,204 (2,849–3,207) | 2,395 (2,275–2,523) | | |
| | … on 6 servers without a drain | 6 | 3,558 (3,353–3,562) | | | |
| | `single` | 0.25 | 271 (251–315) | 192 (157–233) | | |
| | `cp` | 0.25 | 282 (275–322) | 196 (176–203) | | |

| stripefs (`baseline`) | Drain (s) | Slowest write (s) | Disk bytes per byte | CPU s/GB | Read-back (MiB/s) |
|---|--:|--:|--:|--:|--:|
| Disk, `drain-mpi` | 2.6 (9.6) | 2.1 (24) | 1.37 (2.28) | 7.3 (7.5) | 2,414 (2,584) |
| … on 16 servers | 2.8 (14) | 3.6 (26) | 1.38 (2.14) | 9.7 (9.1) | 1,556 (2,226) |
| Disk, `drain` | 33 (35) | 0.7 (1.2) | 1.35 (2.34) | 7.2 (8.1) | 2,161 (2,028) |
| tmpfs, `drain-mpi` | 1.3 (1.0) | 0.5 (2.8) | | 7.8 (8.8) | 4,426 (5,234) |
| tmpfs, `drain-growing` | 1.1 (1.9) | 0.5 (0.5) | | 7.4 (10.0) | 4,627 (5,358) |
| tmpfs, `drain` | 3.7 (3.8) | 0.1 (0.1) | | 7.2 (9.2) | 4,218 (5,209) |

The slowest write is that of all runs. CPU time is the whole machine's, and disk bytes cover the whole case. In the growing cases, every drain of stripefs
ended before the writes. In `drain` the writes continue until it ends, and the copy [yields to them](../docs/operator/coding.md#syncs); Ceph's ends in 8 to 12 s.

The runs are of `f9b6d07c`, and those on 16 servers of `b79f1b4`. All nodes shared an otherwise idle virtual machine with 32 AMD EPYC vCPUs and one disk, which
[slows after about 13 GiB](#drain-mpi-on-disk).

To repeat the drains, as root and with `jq` and Ceph installed:

```sh
export BASELINE_BINARY=PATH
bench/compare --header > results.csv
for round in 1 2 3; do
    IDLE_TIME=35 TOTAL_SIZE=12G bench/compare DIRECTORY {baseline,stripefs,ceph,ceph-4+1}:drain-mpi,drain
    TOTAL_SIZE=6G bench/compare /dev/shm/state {baseline,stripefs}:drain-mpi,drain-growing,drain
done >> results.csv
bench/report.py results.csv plot.svg
```

[bench/results/main-job.csv](../bench/results/main-job.csv) has those runs.
