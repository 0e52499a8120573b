# Small records

**Conclusion.** A client's concurrent small writes now share one codeword, and strided readers get read-ahead. That pays where the servers'
links are the limit. On one machine, where CPU time is, writes gain little, and every goal of 2 x is missed. The client's fan-out and
run-to-completion on the target were built and reverted.

Rates are MiB/s of strided 47,008-byte records, all verified, with two servers drained from 25% unless stated. "Old" is `5b332e5`.

| | Writes | Old | Median ratio | Reads | Old | Median ratio |
|---|--:|--:|--:|--:|--:|--:|
| tmpfs, 64 writers | 1,048, 1,213, 1,226 | 535, 1,265, 1,179 | 1.03 | 3,267, 3,495, 3,169 | 1,857, 2,108, 1,895 | 1.72 |
| tmpfs, 512 writers | 1,635, 1,758, 1,634 | 997, 1,720, 1,546 | 1.06 | 2,916, 3,078, 3,048 | 3,236, 3,436, 3,328 | 0.92 |
| Disk, 512 writers | 1,085, 1,151, 1,067 | 1,016, 1,070, 989 | 1.07 | 2,039, 2,256, 1,869 | 1,605, 1,970, 1,723 | 1.18 |
| tmpfs, 64 writers, three copies against two | 809, 902, 864 | | 0.73 | 3,008, 3,224, 3,312 | | 1.70 |
| tmpfs, 512 writers, 4+2 against two copies | 1,134, 1,198, 1,125 | | 0.73 | 2,504, 2,717, 2,522 | | 0.76 |
| Separate machines | 498, 383, 441 | 254, 266, 352 | 1.66 | 835, 878, 971 | 787, 944, 867 | 1.01 |
| … 7+2 against two copies | 385, 449, 432 | | 1.62 | 674, 780, 808 | | 0.90 |

- **One machine:** 32 idle vCPUs, 8 servers, 4 mounts, 3 GiB, both builds with LTO, before batches were ordered by offset. The old version's first
  runs were also the machine's first. Without them, 64 writers are at 96 and 104%, and 512 at 102 and 106%. On a machine with 8 vCPUs, 512 writers reached
  704, 732, 723 against 466, 502, 469 and read at 74 to 86%; 64 writers reached 481, 448, 494 against 500, 526, 470.
- **Separate machines:** 12 servers with 2 vCPUs and 7 clients with 4, 511 writers, 3 GiB, the new build without LTO. Their traffic passes tunnels. An eighth
  client was left out of these runs, because its link of about 30 MB/s had decided most earlier ones. Batches still expired after 50 ms
  even while writes were ending. The 99th percentile of a write fell from 604–1,174 ms to 107–147 ms.

## The three designs

| Without a drain | 8 vCPUs, 512 writers | 8 vCPUs, 64 writers | Separate machines: seconds of the median client |
|---|--:|--:|--:|
| Inline copies | 796, 606 | 390, 146 | 6.7 |
| The client sends to all replicas (`d9941deb`) | 739, 624 | 441, 169 | 9.4 |
| The connection's thread runs the log's stages (`74d58f65`) | 726, 464 | 445, 386 | |
| Shared codewords, from 512 KiB of running writes | 745, 667 | 310, 379 | 5.6 (8+2, from 1 MiB) |

Equal runs on that machine differed by up to 2.7 times, so it separates none of them.

- **Fan-out** moves a copy from the primary's link to the client's, and adds a message. The prototype handles no fault, so it is an upper bound.
- **Run-to-completion** saved 7 to 14% of the context switches with 64 writers and none with 512. Also serving reads on that thread gave 1,432 and 1,321
  against 1,177 and 1,124. It was dropped because a stalled disk would block the connections of the server's healthy targets.
- **Shared codewords** store 1.25 bytes per byte instead of 2 or 3, but take two durable steps in sequence. With 16 writers per mount that loses (807 to 854
  against 1,048 to 1,226 on 32 vCPUs), so batching starts at 1 MiB of running writes.

Ranks drift apart, so we expected a batch per object to hold about three records. A codeword therefore spans the file's objects. That costs three rules: a sweep
needs the listings of all objects under one fence, a shard adds up the dead parts before it frees a fragment, and overwrites turn batching off.
The simulator finds the removal of either of the first two. Each write keeps its own ID, deadline and handover record, so retries did not change.

## What each change gains

| Change | With it | Without it | Where |
|---|--:|--:|---|
| Shared codewords, 512 writers | 1,635, 1,758, 1,634 | 1,340, 1,410, 1,507 | 32 vCPUs |
| Strided read-ahead, 64 readers | 3,267, 3,495, 3,169 | 2,300, 2,208, 2,113 | 32 vCPUs |
| One acknowledgement and system call per log batch, 64 writers | 1,048, 1,213, 1,226 | 1,134, 1,180, 1,061 | 32 vCPUs |
| … the one acknowledgement alone, 512 writers | 152,000 | 186,000 | Messages to servers for 2 GiB |
| Reading a shared fragment once for all of its records | 57,000 | 96,000 | Read requests for 46,000 records |
| … and listing the references of several objects at once, before those listings were paced | 19,000 | 57,000 | The same |
| Lowest offsets first, 4+1 | 801, 713, 689 | 632, 682, 676 | 8 vCPUs |
| Lowest offsets first, 4+2 | 443, 347, 381 | 432, 293, 321 | 8 vCPUs |

Boxing a FUSE request's future, whose task had 33 KB, was not measured alone. Not kept:

- **Read-ahead for every reader.** With 512 it halved the rate. Page faults for the growing cache took a sixth of the CPU time. Now a file's
  readers share 8 MiB for each round of requests, and a record leaves the cache once it is read.
- **Listing references in proportion to the bytes read.** Each of thousands of mounts would have listed the whole file.
- **Two threads of each kind and one connection per peer** gave 1,316 to 1,330 with 64 writers. [Large records lose](write-path.md) with few threads.
- Batches of a quarter or all of the running bytes, and one read thread per 8 queued reads, made no clear difference.

## Why one machine misses 2 x

The [roofline](write-path.md#a-measured-limit) takes 6.4 CPU s/GB without TLS, checksums, an index or a drain. The old version takes 13 to 16 with 512 writers,
and the new one 12 to 13, on about 21 busy cores of 32. Twice the rate needs about 7. Shares of 8 vCPUs while writing, in percent:

| | Log threads: `pwritev` | Log threads: the rest | Servers' workers | Mounts | The benchmark | Idle |
|---|--:|--:|--:|--:|--:|--:|
| Inline, 64 writers | 14 | 10 | 27 | 23 | 5 | 20 |
| Shared, 512 writers | 18 | 8 | 25 | 28 | 7 | 12 |

AES-GCM, CRC-32C and the code together take 5%, and no function of ours reaches 1%. The data now travels in large fragments, but each record is still
a mutation, and a batch of 22 spreads its references over 8 objects, or 16 with three copies each. So context switches fell only from 8.3 to 7.4
per record written and read. The next step would be one mutation for all of a batch's records in an object.

## IOR and E3SM-IO

On 8 vCPUs and tmpfs, with 4 mounts and three alternating runs. Neither program was used for tuning.

| | New | Old |
|---|--:|--:|
| IOR `bdcd340`, `-a POSIX -t 47008 -b 47008 -e -C -R`: 64 ranks write | 534, 634, 613 | 659, 608, 627 |
| … and read | 955, 1,451, 1,365 | 1,063, 1,009, 953 |
| 192 ranks write | 668, 651, 577 | 462, 553, 568 |
| … and read | 1,118, 1,204, 1,012 | 1,102, 964, 974 |
| E3SM-IO `932fddd`, `-e 8 -r 5 map_f_case_16p.nc`, 16 ranks: seconds | 6.9, 8.0, 7.1 | 7.5, 6.4, 6.9 |

E3SM-IO does not take this path: collective buffering turns its 295 MB into 22 large writes, which took under a quarter of its time.
