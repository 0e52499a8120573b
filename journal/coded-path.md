# Speed of coded writes and reads

**Conclusion.** On one disk, 512 writers reach 97% of a minimal program with the same scheme, and
[the disk is the limit](#drain-mpi-on-disk). On tmpfs,
with one writer and for cold reads the goals are missed: each MiB costs five requests where it cost one or two.
Hedging is what bounds the tail. Fragments stay at 128 KiB or more. [performance.md](../docs/performance.md#main-job) has the main job.

The variants are in `651819f`. Unless stated, each figure is the median MiB/s of three alternating runs, built without LTO, with 8 servers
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
code, and a read gets the 16 bytes with the reference. The package removes the split, which we did not measure.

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
