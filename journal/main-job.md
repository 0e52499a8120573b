# The main job

**Job.** A parallel program writes one checkpoint file through 4 mounts while 2 of 8 storage servers are drained:
`drain-growing` (512 writers of 1 MiB) and `drain-small` (64 writers of 47,008 B), 4 GiB each.

**Target.** Twice the write bandwidth of the fastest peer in its fastest configuration, with stripefs at its defaults.

**Start.** The tag `baseline` is `ce5f36d`. The figures are MiB/s on an idle 32-core VM, as the median and range of three
alternating rounds. The `stripefs` column is the state after [write-path.md](write-path.md) and the I/O classes. Ceph
ran with `LAZYIO=1`. To save time, some peer cases ran once and the empty ones not at all.

| Medium | Case | stripefs | baseline | ceph | moosefs |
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

`baseline` passed every case. With 512 writers on disk its p99 was 3.0 to 3.7 s at a median of 0.13 to 0.19 s, and its
slowest write took 4.5 s.

The target is met for `drain-small` (3.2 x) and missed for `drain-growing` (1.8 x; 2.1, 1.8 and 1.6 by round). An earlier
survey had Ceph at 383 there, against which the target would have looked met.

`drain` is slower than in `baseline`. Its drain now takes 5.4 to 8.7 s instead of 2.4 to 4.2 s, so more of the run falls
after the point at which the disk slows down. We did not isolate the change; the I/O classes are the likely one.

## Runs of at least 15 s

The runs above last 2 to 12 s. At `95169e5` we sized the disk runs for 15 s at the rates that we expected, and they took 26
to 47 s. Against Ceph, `drain-growing` reached 351 and 399 MiB/s, `drain` 232 and 323, and `drain-small` 327 and 117. So `drain-small` kept its lead (2.8 x), but
`drain-growing` fell from 1.8 x Ceph to 0.88 x, level with `baseline`, and its slowest writes took 5.9 to 9.7 s.

[direct-writes.md](direct-writes.md) has the later profile. What the figures showed at the time:

- The disk was slower: fio's better run in each round reached 963 to 1,210 MiB/s over 16 GiB, against 3,269 over 8 GiB above.
  One round's rates do not predict each other: the round with the best fio run had the worst `drain-growing`.
- Fewer than 8 of the 32 CPUs were busy during our 1 MiB cases (CPU s/GB x bandwidth), so CPU time was not the limit.
- Ceph's `drain-growing` wrote 9 GiB and ours 14. If this disk slows as a run goes on, that favours Ceph; equal sizes were not run.
  Ceph also writes into preallocated files, while our segments grow.
- The overwrite guarantee of [io-classes.md](io-classes.md#overwrites-and-growth) makes `drain` last 34 to 44 s, against Ceph's
  5 to 6, and yet the writers kept only 47% of `overwrite`. That reference ran for 15 s and varied from 262 to 600 MiB/s.

With equal sizes and direct writes ([performance.md](../docs/performance.md#main-job)), Ceph is still ahead in `drain-growing`. Without a drain the two are level, at the
disk's limit. Ceph's drain ends in 2 to 5 s and ours in 12 to 28, during which a quarter of the replicas have a third copy. `baseline` has the same rate,
so the direct writes' gain is not visible at this size; its slowest write is 2 to 3 times as long.
