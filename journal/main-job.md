# The main job

**Conclusion.** With two copies, in runs of at least 15 s on disk, the target of twice Ceph's bandwidth was met with small
records (2.6 x) and missed with 1 MiB records (0.75 x), where the disk is the limit. The short runs of the first table
overstate the lead. [coded-writes.md](coded-writes.md) has the next step, and [performance.md](../docs/operator/performance.md) the
current figures.

**Job.** A parallel program writes one checkpoint file through 4 mounts while 2 of 8 storage servers are drained:
`drain-growing` (512 writers of 1 MiB) and `drain-small` (64 writers of 47,008 B), 4 GiB each.

**Target.** Twice the write bandwidth of the fastest peer in its fastest configuration, with stripefs at its defaults.

**Start.** The first complete version is the commit `ce5f36d`. The figures are MiB/s on an idle 32-core VM, as the median and range of three
alternating rounds. The `stripefs` column is the state after [write-path.md](write-path.md) and the I/O classes. Ceph
ran with `LAZYIO=1`. To save time, some peer cases ran once and the empty ones not at all.

| Medium | Case | stripefs | `ce5f36d` | ceph | moosefs |
|---|---|--:|--:|--:|--:|
| disk | `drain-growing` | 1,119 (959–1,413) | 941 (837–950) | 617 (606–664) | 117 (one run) |
| disk | `drain-small` | 561 (488–573) | 531 (526–547) | 176 (one run) |  |
| disk | `drain` | 387 (351–473) | 667 (439–751) | 410 (one run) |  |
| disk | `segmented` | 1,128 (1,076–1,369) | 1,196 (1,039–1,231) | 844 (801–872) | 723 (622–764) |
| disk | `wide-strided` | 1,107 (1,066–1,454) | 776 (753–893) | 682 (one run) | 551 (184–655) |
| disk | `small-strided` | 497 (455–534) | 485 (410–563) |  | 251 (235–257) |
| tmpfs | `drain-growing` | 1,943 (1,762–2,113) |  |  |  |
| tmpfs | `drain-small` | 1,008 (957–1,097) |  |  |  |
| tmpfs | `segmented` | 1,781 (1,612–1,966) | 1,812 (1,605–2,030) |  | 929 (898–1,046) |
| tmpfs | `wide-strided` | 2,552 (2,328–2,697) | 1,684 (1,641–1,694) |  | 883 (759–897) |
| tmpfs | `small-strided` | 1,111 (886–1,184) | 970 (742–1,152) |  | 256 (243–280) |

`ce5f36d` passed every case. With 512 writers on disk its p99 was 3.0 to 3.7 s at a median of 0.13 to 0.19 s, and its
slowest write took 4.5 s.

The target is met for `drain-small` (3.2 x) and missed for `drain-growing` (1.8 x; 2.1, 1.8 and 1.6 by round). An earlier
survey had Ceph at 383 there, against which the target would have looked met.

`drain` is slower than in `ce5f36d`. Its drain now takes 5.4 to 8.7 s instead of 2.4 to 4.2 s, so more of the run falls
after the point at which the disk slows down. We did not isolate the change; the I/O classes are the likely one.

## Runs of at least 15 s

The runs above last 2 to 12 s. At `95169e5` we sized the disk runs for 15 s at the rates that we expected, and they took 26
to 47 s. Against Ceph, `drain-growing` reached 351 and 399 MiB/s, `drain` 232 and 323, and `drain-small` 327 and 117. So `drain-small` kept its lead (2.8 x), but
`drain-growing` fell from 1.8 x Ceph to 0.88 x, level with `ce5f36d`, and its slowest writes took 5.9 to 9.7 s.

[direct-writes.md](direct-writes.md) has the later profile. What the figures showed at the time:

- The disk was slower: fio's better run in each round reached 963 to 1,210 MiB/s over 16 GiB, against 3,269 over 8 GiB above.
  One round's rates do not predict each other: the round with the best fio run had the worst `drain-growing`.
- Fewer than 8 of the 32 CPUs were busy during our 1 MiB cases (CPU s/GB x bandwidth), so CPU time was not the limit.
- Ceph's `drain-growing` wrote 9 GiB and ours 14. If this disk slows as a run goes on, that favours Ceph; equal sizes were not run.
  Ceph also writes into preallocated files, while our segments grow.
- The overwrite guarantee of [io-classes.md](io-classes.md#overwrites-and-growth) makes `drain` last 34 to 44 s, against Ceph's
  5 to 6, and yet the writers kept only 47% of `overwrite`. That reference ran for 15 s and varied from 262 to 600 MiB/s.

With equal sizes and direct writes ([coded-path.md](coded-path.md#the-main-job-beside-ceph-on-one-disk)), Ceph is still ahead in `drain-growing`. Without a drain the two are level, at the
disk's limit. Ceph's drain ends in 2 to 5 s and ours in 12 to 28, during which a quarter of the replicas have a third copy. `ce5f36d` has the same rate,
so the direct writes' gain is not visible at this size; its slowest write is 2 to 3 times as long.

## The last figures with two copies

[bench/results/main-job-two-copies.csv](../bench/results/main-job-two-copies.csv) has every run.

Up to 512 processes write one file through 4 mounts, while 2 of 8 storage servers are drained.
[bench/README.md](../bench/README.md) defines the cases. stripefs runs at default settings: two durable copies,
coherent reads and TLS. CephFS (`LAZYIO=1`) and MooseFS buffer writes in the client and give up coherence, and
MooseFS's `fsync` does not wait for the disk.

**On disk, stripefs is 2.3 to 2.6 x as fast as Ceph with small records, and slower than Ceph with 1 MiB records.**

Write bandwidth in MiB/s, as the median and range of three alternating runs. Sizes are in GiB, and the peers' files are
smaller where noted. Every byte was verified, except in the write-only [roofline](write-path.md#a-measured-limit).

| Disk | Size | stripefs | `ce5f36d` | Ceph |
|---|--:|--:|--:|--:|
| `drain-growing` | 16 | 474 (460–481) | 455 (388–635) | 633 (526–661) |
| `drain-small` | 9 | 449 (383–454) | 413 (325–507) | 176 (169–178), 3 GiB |
| `drain` | 12 | 305 (278–326) | | 334 (213–355) |
| `overwrite` | 12 | 558 (394–717) | | |
| `segmented` | 16 | 493 (459–615) | | |
| `wide-strided` | 16 | 534 (449–630) | | 563 (535–649) |
| `small-strided` | 7.5 to 9 | 402 (384–510) | | 174 (167–180), 3 GiB, two runs |

| tmpfs | Size | stripefs | `ce5f36d` | MooseFS | Roofline |
|---|--:|--:|--:|--:|--:|
| `drain-growing` | 6 | 2,655 (2,591–2,703) | 1,659 (1,484–1,794) | | |
| `drain-small` | 6 | 1,155 (1,148–1,265) | 1,009 (984–1,051) | | |
| `drain` | 4 | 2,820 (2,606–2,849) | | | |
| `overwrite` | 4 | 3,433 (3,236–3,822) | | | |
| `segmented` | 6 | 3,192 (3,072–3,304) | | 888 (711–914) | 5,747 (4,747–6,096) |
| `wide-strided` | 6 | 3,253 (3,155–3,609) | | 812 (761–881) | 6,203 (6,005–6,397) |
| `small-strided` | 6 | 1,354 (1,225–1,479) | | 196 (156–213), 2 GiB | 4,555 (4,181–4,983) |

The runs are of `c9458a9`. All nodes shared a virtual machine with 32 AMD EPYC vCPUs, 125 GiB, Linux 6.18 and one ext4 disk; disk and
tmpfs ran on different machines. These were otherwise idle, except for a build on three cores during one minute of the third tmpfs round.

In the disk rounds, fio wrote 32 GiB at 1,102 MiB/s (1,077–1,241), so the limit for two copies is 551. It is not exact: this
disk [slows down after many new blocks](direct-writes.md#profile), and runs of both systems exceed it. Smaller files are therefore faster, and
favour the peer in the rows where its size differs.

| stripefs | Writes (s) | Drain (s) | Median write (ms) | p99 (ms) | Slowest (ms) | CPU s/GB |
|---|--:|--:|--:|--:|--:|--:|
| Disk, `drain-growing` | 34–36 | 12–28 | 445–604 | 4,094–6,711 | **5,954–8,570** | 7.6–7.9 |
| Disk, `drain-small` | 20–24 | 1.9–2.6 | 5.2–5.6 | 20–23 | 48–78 | 16–17 |
| Disk, `drain` | 37–45 | 37–45 | 103–218 | 621–654 | 773–1,098 | 8.4–8.6 |
| Disk, `overwrite` | 15 | | 47–159 | 369–554 | 480–677 | 5.5–6.7 |
| Disk, `segmented` | 27–36 | | 60–69 | 419–495 | 584–686 | 5.8–6.4 |
| Disk, `wide-strided` | 26–37 | | 470–587 | 2,953–3,624 | 3,776–5,225 | 6.3–6.7 |
| Disk, `small-strided` | 18–20 | | 5.1–5.6 | 16–21 | 35–203 | 16 |
| tmpfs, `drain-growing` | 2.3–2.4 | 1.5–1.7 | 155–159 | 361–470 | 397–515 | 8.7–9.2 |
| tmpfs, `drain-small` | 4.9–5.4 | 1.0–1.2 | 1.8–2.1 | 8.0–8.7 | 32–42 | 14–16 |
| tmpfs, `drain` | 2.2–2.4 | 2.1–2.3 | 17–19 | 67–80 | 110–170 | 7.5–8.2 |
| tmpfs, `overwrite` | 5.0 | | 14–16 | 44–55 | 94–109 | 5.6–6.3 |
| tmpfs, `segmented` | 1.9–2.0 | | 16–17 | 55–58 | 81–136 | 6.7–7.0 |
| tmpfs, `wide-strided` | 1.7–1.9 | | 117–132 | 294–377 | 416–464 | 6.8–7.6 |
| tmpfs, `small-strided` | 4.2–5.0 | | 1.6–2.0 | 6.4–7.2 | 30–45 | 12–16 |

Every drain ended before the writes, except in one tmpfs run of `drain-growing`. In `drain`, the writes continue until it does.
Ceph's drains took 2 to 5 s. On disk, the slowest write of `drain-growing` took 4.5 to 5.9 s in Ceph, and 16 to 28 s in `ce5f36d`; that
of `drain` took 6.9 to 17 s in Ceph. CPU time is the whole machine's. Ceph used 9 to 11 s/GB with 1 MiB records and 51 with small ones, and MooseFS 15 to 17 and 34 to 50.

| Goal | Result | | Journal |
|---|---|---|---|
| Disk: 2 x the fastest peer, or 85% of the limit and ahead of the peer | `drain-small` 2.6 x, `small-strided` 2.3 x | Met | |
| | `drain-growing` 86% of the limit but 0.75 x; `wide-strided` 97% but 0.95 x; `drain` 55% and 0.91 x | Missed | [The disk is the limit](direct-writes.md#profile), and [a drain adds a third copy](direct-writes.md#overwrites-during-a-drain) |
| | `segmented` 89% of the limit; no peer ran | Not shown | |
| tmpfs, 1 MiB: 4 x, or 85% of the roofline | `wide-strided` 4.0 x, and 3.9 to 4.3 x by round | Met, within the noise | |
| | `segmented` 3.6 x and 56% | Missed | [Page allocation and the start](write-path.md#third-attempt) |
| tmpfs, 47,008 B: 8 x, or 85% of the roofline | 6.9 x and 30% | Missed | [Wake-ups](write-path.md#small-records-and-single-writers-still-missed) |
| A drain keeps 75% of the bandwidth, in runs of 15 s | Disk: `drain-growing` 89%, `drain-small` 112% | Met | |
| | Disk: `drain` 55%, and 43 to 83% by round | Missed | [A third copy](direct-writes.md#overwrites-during-a-drain) |
| | tmpfs, in shorter runs: 82 to 85% | Not shown | |
| A drain keeps 85% on separate machines | 90 to 92% [at 400 servers](full-size.md#main-job), with an earlier build | Met | |
| | 58% when 2 of 8 servers with equal link limits drain | Missed | [Six servers carry the load of eight](../docs/operator/performance.md#migration) |
| Warm reads: 2 x the fastest peer | tmpfs: `wide-strided` 7,237 MiB/s, 4.0 x; `segmented` 6,834, 2.1 x; `small-strided` 2,054, 2.2 x. Disk: `drain-small` 1,827, 2.1 x | Met | |
| | Disk: `small-strided` 1,685, 1.9 x | Missed | [Wake-ups](write-path.md#small-records-and-single-writers-still-missed) |
| Cold reads: 2 x, or 85% of fio's 3,559 | `wide-strided` 2,992, 2.8 x and 84%; `drain-growing` 2,813, 2.2 x | Met | |
| | `drain` 2,054, 1.4 x and 58% | Missed | [Discards of the drained servers](direct-writes.md#reads) |
| p99 within 3 x the median | tmpfs: 2.3 in `drain-growing`, 2.7 in `wide-strided` | Met | |
| | tmpfs: 3.3 to 4.3 in the other cases. Disk: 3.5 and 3.9 with small records, 6 to 11 with large ones | Missed | [The first writes](write-path.md#the-tail); [the disk slows down](direct-writes.md#slow-writes) |
| No write over 1 s, or 3 x bytes in flight / bandwidth | All cases on tmpfs, and four on disk | Met | |
| | Disk: `drain-growing` 6.0 to 8.6 s against 3.2; `wide-strided` 3.8 to 5.2 against 2.9; one `drain` 1.1 s | Missed | [Writers collect at the slowest target](direct-writes.md#rotated-rows) |
| A server killed under 512 writers: no write over 2.5 s | 0.9 to 1.1 s in three runs of `wide-strided` on tmpfs, with a `--during` command that kills one | Met | |
| One writer of 4 KiB: 1.5 x a flush, the hops and FUSE | 0.5 to 1.4 ms [for 1 to 8 KiB](../docs/operator/performance.md#other-workloads), against the roofline's 0.30 on tmpfs | Missed | [Traces](write-path.md#small-records-and-single-writers-still-missed) |

On a saturated disk a write can thus take over 5 s: [time in a server's queue is not bounded](../docs/user/guarantees.md#limits).

A saturated disk is written past the page cache, so the read-back of the 1 MiB cases counts as cold; the peer's cache was not dropped. `ce5f36d`
reads `drain-growing` back from memory, at 5,307 MiB/s. [`server.write_cache_bytes`](../docs/operator/configuration.md) chooses that behaviour.

Only Ceph ran on disk, and only MooseFS on tmpfs, where its drains did not end within 40 s. The tmpfs runs are short because these virtual
machines [slow down on fresh memory](write-path.md#long-runs-measure-the-hypervisors-memory).
