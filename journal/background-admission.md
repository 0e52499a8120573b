# One admission for background work

**Conclusion.** Seals, sweeps, syncs after a registration, members' repairs and the failovers of idle files take slots through `Admissions`, as copies and
uploads do. A file for which a request waits skips them. A saturated server passes background bytes in proportion to the programs' bytes.

All runs had all nodes on three CPUs of a loaded machine. The builds with the changes were development builds, and the others release builds.

## Closing 256 large files

13 servers shared two CPUs, and each file had 33 objects and 33 shards. One run each:

| Build | Slowest write to another file (s) | Healthy servers declared down | CPU seconds per file |
|---|--:|--:|--:|
| 0.4.0 | 15.9 | 6 | 0.27 |
| Slots for `Configure` calls and for listings | 1.4 | 0 | 0.22 |

Each kind of load has slots of its own. A sweep that shared those of copies would wait for hours behind a limited migration.

The gate is at the `Configure` call, which every seal, sweep and failover needs. A client that needs the result submits a demand to the file's reconciler
anyway, so one flag tells the two cases apart. A member's repair still takes its slots for one call at a time: with slots for the whole file, a catch-up of
a few bytes would wait for other files' rebuilds.

**Not built: fewer listings.** A sweep still makes objects x shards calls. Batching them by server gains nothing once there are more servers than objects.
Each primary could return a digest of its keys for each shard, and a shard whose own digest equals the sum would need no listing. Shared codewords would still need them.

## 2,000 idle open files

They had 58,000 objects on 7 servers with 5 targets each, and one server was killed. The measurement ended after 8 s.

| Build | Slowest call (s) |
|---|--:|
| Before | 7.5 for a write; over 8 for a create |
| Slots for `Configure` calls, and a back-off for size queries | 7.2, 3.5, 7.6; over 8 |
| Also slots before a failover is planned, and a queue for steps | 0.8, 0.7; 0.9, 1.0 |

**Wrong guess:** that the storage servers were the limit. The logs showed an election every 3 s. One failure woke all reconcilers, their steps and commands
delayed Raft's heartbeats, and each new leader began again. The two changes of the last row were not run separately.

## Class weights for links and CPUs

Six servers had links of 50 Mbit/s, and 52 threads wrote 1 MiB each, which takes 2 s. Their file was restriped and migrated for 40 s.

| Build | Writes | Writes over 4 s | Slowest (s) |
|---|--:|--:|--:|
| Before | 855 | 87 | 6.4 |
| `ClassPacer`, and voided fragments are withdrawn | 978 | 26 | 4.7 |
| A voided write keeps its credit | 982, 1,008 | 19, 26 | 5.1, 4.5 |
| A refused write gets credit at once | 997 to 1,011 | 14 to 25 | 4.5, 4.5, 4.6, 4.9 |

The gains of the last two rows are within the noise. The run with 5.1 s lacked CPU time, and its links were not full.

**Wrong guess:** that the copies alone caused the stall. The links' counters showed that they took 30%, but also that the client sent at its full rate for 2 s
in which almost no write ended. A restripe had voided the fragments that waited for the links, and they were still sent.

What remains is a write whose fragments are stored just when a restripe begins: 2 s, then 0.4 s for the new generation, and over 1 s for its second attempt.

**Options for the shares.**

- *A smaller delay target for background classes in `LinkCredits`.* By calculation, the smallest window of one transfer in each direction already takes a quarter of such a link.
- *Pacing while the senders' data is late.* One client behind a slow link would then limit every repair to its own rate.
- *Pacing while the heartbeats are late.* An overloaded leader would do the same.
- **Chosen: both signals.** The two paths share only the server's link and CPUs.

**Limits.** Only arriving data is timed, so a server that reads alone saturate paces nothing. Neither does one whose queue stays under 20 ms.

**CPUs as the limit are not solved.** Six servers shared one CPU, 64 threads wrote, and another file of 900 MiB was restriped. The writers kept 37% and 63% of
their rate, against 57% and 108% before; other load on the machine changed the rates threefold. No write took over 1.4 s. Probably the pacing never began,
because a client's link windows keep the delay near 5 ms. The runs on 62 servers were not repeated.
