# I/O classes

**Conclusion.** Latency feedback alone made a drain take 10 times its idle time, so copies got a guaranteed ratio of the
applications' bytes. The regression that "Overwrites on one shared disk" blames on the throttle came from the virtual
machine's memory instead.

[flow-control.md](flow-control.md) has replaced these throttles.

Copies must yield to applications, yet a drain must end under writers that never stop. Figures are from
`migration_benchmark` on a 32-core machine under other load (load average 90 to 200), one run each unless they are a range.
Runs that a link limit bounds repeat well. Application rates on the shared disk do not. The variants were temporary
switches, and are not in the code.

## Throttles

One of 8 servers (256 MiB) drains over links of 100 MiB/s, beside 64 saturating writers. Idle, it takes 1.6 s.

| Throttle | Drain | Writers |
|---|--:|--:|
| None | 3.4 s | 171 MiB/s |
| Latency feedback and a floor | 16.9 s | 287 MiB/s |
| The same, plus 0.5 bytes per application byte and per forwarded byte | 5.8 s | 218 MiB/s |

Feedback alone takes 10 times the idle time, because saturating writers leave no spare capacity. A floor in bytes per
second would fit only one kind of hardware, so the guarantee is a ratio of what the applications achieve.

Then 2 of 8 servers drain during a growing checkpoint of 512 writers, over the same links.

| Guarantee per application byte, and per forwarded byte | Drain | Checkpoint | Writers |
|---|--:|--:|--:|
| 0, 0 | 9.7 s | 4.8 s | 295 MiB/s |
| 0.5, 0.5 | 6.8 to 6.9 s | 6.5 to 7.2 s | 215 to 238 MiB/s |
| 0.5, 2 (chosen for drains) | 4.8, 5.5 and 7.0 s | 6.9 to 7.1 s | 218 MiB/s |
| Unlimited | 5.7 s | 6.7 s | 225 MiB/s |

A faster copy costs the checkpoint almost nothing in total, because every write during the copy is also forwarded. In one
trace, the two reconfigurations took 1.8 s of the drain, since their messages queue behind file data.

## Overwrites on one shared disk

`bench/run`'s `drain` fell from 667 MiB/s at `ce5f36d` to 387, and its drain took three times as long. We suspected the
drain's guarantee and the hot-file policy. These are medians and ranges of three rounds in varying order, at `bd7b370`
without LTO, on an otherwise idle 32-vCPU virtual machine. Its host was busy (the vCPUs waited 46 to 203 s per round), so
the rates compare only with each other. No run read a wrong byte.

| Guarantee per application byte | `drain` on disk: MiB/s | p99 (ms) | Drain (s) | `drain-growing` on tmpfs: MiB/s | Drain ended first |
|---|--:|--:|--:|--:|--:|
| 0.5 (kept) | 248 (161–348) | 905 (788–1,308) | 10.7 (7.0–15.9) | 1,411 (1,155–1,623) | 2 of 3 |
| 2 | 325 (296–526) | 1,023 (310–1,140) | 5.2 (3.8–6.6) | 1,102 (1,057–1,176) | 3 of 3 |
| Unlimited (one fetch in flight) | 417 (390–575) | 318 (293–352) | 2.5 (1.9–2.6) | 1,157 (1,062–1,755) | 1 of 3 |
| 1,000 (up to eight fetches), mirroring after the first pass | 353 (305–396) | 536 (411–671) | 2.3 (1.4–2.6) | 1,126 and 1,183 | 2 of 2 |

- The throttle causes the regression. Unlimited, the drain is as short as `ce5f36d`'s (2.4 to 4.2 s), and the writers are
  faster too. We suspect that a long drain writes enough to exhaust the host's cache ([write-path.md](write-path.md)).
- The hot-file policy recorded no change of verdict in any run. The variant that mirrors early was no better for the writers.
- No variant clearly helps `drain-growing` on tmpfs, where the drain takes 1.5 to 2.8 s, about as long as the remaining writes.

We kept 0.5. Here the only application writes the file that moves, so it gains from a short copy. An unlimited drain
would also stop yielding to applications on other files, which these cases do not measure; in the first table, no throttle
cost the writers 22%. A ratio of 2 halves the drain, but its bandwidth overlaps both of its neighbours', and it would
guarantee a drain four times a repair's share. A much higher guarantee per forwarded byte would affect only servers that
move a file while it is written. We have not measured that.

## Overwrites and growth

The conclusion above was wrong: the throttle did not cause that regression. The long drain only ran into the VM's
[slow fresh memory](write-path.md#long-runs-measure-the-hypervisors-memory), and was compared with a run that had not.

With 2 of 8 servers draining, writers store 2.5 copies instead of 2, so on a saturated disk they keep at most 80%. They keep
75% only if the copy moves under a sixth of their bytes. That suffices when they overwrite the file, because each forwarded
write replaces a part of the copy. When they extend it, nothing is replaced, and the shortest drain costs least.
Single runs on disk, each against the overwrites without a drain in its series:

| Guarantee for writes to the drained file | `drain`: MiB/s | Without a drain | p99 / median | Drain (s) |
|---|--:|--:|--:|--:|
| 0.5, and 2 per forwarded byte (before) | 297 | 345 | 4.3 | 5.1 |
| … and 4 more | 267 | 345 | 6.2 | 3.7 |
| … and 2 more | 614 | 877 | 5.2 | 2.0 |
| … and 2 more, with the import window below | 465 | 692, 852 | 7.0 | 2.6 |
| 0.1, and 4 per byte of growth, with that window (chosen) | 786 | 692, 852 | 3.8 | 5.4 |

Without a drain p99 was 3.5 to 4.4 times the median. Writes to other files still count 0.5.

Two defects kept the drain of a growing file from its guarantee, so that on tmpfs it took 7.8 to 10.4 s and ended with the writes:

- The credit for forwarded bytes ended with the mirror phase, which then copied 10 MiB/s. Growth counts in both phases.
- A copy kept three chunks unflushed. The source sized them by its own short queue, as small as 320 KiB, while an import waited
  200 to 500 ms behind the applications at the destination. The window is now the guaranteed rate times that wait.

The drain of a 4 GiB `drain-growing` on disk now takes 2.1 s of 5.0.
On tmpfs, with the window and an earlier guarantee, a 10 GiB run's drain took 2.8 s of 5.2.

`migration_benchmark` with the chosen guarantee, at a load average of about 65:

| Arguments | Result | Before |
|---|---|---|
| `drain --writer-count 64` | 3.7 x the idle time. It was 5.0 x while the ratio of 0.1 also slowed the copy of an idle file. | 2.1 to 2.8 x |
| `checkpoint --link-rate 100 --size 2048` | The drain took 6.6 and 7.5 s, and so ended **after** the writes (6.5 and 6.2 s, at 234 and 248 MiB/s) | 4.8 to 7.0 of 7 s, at 218 |
| `rebalance --file-count 2500` | Throughput 88%; p99 1.3 x for data and 1.4 x for metadata | 86 and 98% |
| `slow-destination overwrite` | Writers keep 100%; back-off after 3.7 s | 99 to 100% |

We did not build the alternative that removes the draining server from the write set at once. It has no third copy, but until
the copy ends, a failure of the remaining replica would block reads.

## What went wrong

- **Chunks of 5 ms of the spare rate.** With one fetch in flight and fetches that took longer, a copy could not reach its
  rate, and each decrease started from what it had reached. A growing file with a copy limit took 2.06 x size / limit. Sizing
  chunks by the fetch latency gave 1.64 x, and the credit for forwarded bytes 1.10 x. With no throttle it is 1.06 x.
- **One fetch in flight.** On a saturated shared disk the copy phase of the checkpoint's drain took 4.7 s. With up to eight
  concurrent fetches it took 3.1 s.
- **Counting on the ratio to finish that drain in time.** On the shared disk it ended before the checkpoint in one run of nine
  with ratios from 0.5 to unlimited, and the checkpoint kept 59 to 78% of its rate. As no throttle was no faster, the throttle is not
  the bound. The machine had no idle CPU, and the cause was not isolated.

## The link limit

It is a queue in the storage server rather than in the socket, so it knows the classes, runs in the simulator, and never
delays a keepalive. A sender releases a frame at its first byte and a receiver at its last; otherwise one stream between
two limited servers would get half the rate. A client's write is charged before its reply rather than before its
execution, or a queue longer than 4 s would expire every write's deadline.
