# Idle page leases

**Problem.** Each lease at a coordinator polled it about three times a second, and subscribed at every object every 0.4 s, with a confirmation by the write set. One idle
descriptor of a file with 33 objects cost 82 calls a second. Late answers moved holders and reported primaries, so the overload outlasted its cause.
[leases.md](../docs/internals/leases.md#page-leases) has the present protocol and its argument.

## Options

Only the last was built. The figures of the others are calculated, for 3,000 mounts and 400 servers.

| Option | Result |
|---|---|
| Return idle leases, and inflate the size | Widens a wrong answer. The limit of 256 leases did that, and is removed. |
| Park idle leases at the leader, behind a new generation | The next write needs the leader, so I/O would stop without a metadata majority. |
| A new leader keeps the lease of a file's only writer | Avoids the moves after an election. But it must rule out every grant and truncate of earlier leaders, and does nothing for readers. |
| One poll for each pair of mount and server | 2.4 million calls a second. A log's holders still share one server. |
| One coordinator for each mount, among all servers | 400,000 calls a second between servers, and up to 400 publications for one append. |
| The primary confirms its write set once for each pair of servers | A third hop in the chain of leases, which leaves under 1 s of the 2.6 s. |
| **One coordinator for each mount, among 16, which watches every member itself** | 6,000 polls and 16,000 renewals a second, whatever is open. |

## Measurements

In virtual time, 60 mounts on 33 servers cause 16,237 frames in 10 s with one idle file each, and 17,614 with 100 files of 33 objects, half of them unsealed. That counts heartbeats and sessions too.

The reproducers ran side by side on an otherwise idle machine with 32 cores, with their quotas unchanged. The build included the single session poll and the back-off of role swaps,
so these are not the gains of this change alone. "Before" is the finders' figure.

| Case | Slowest call before (s) | After, three runs (s) | Storage cores at the end |
|---|--:|--:|---|
| Readers of 768 growing files | 34 to 47 | 1.5, 2.3, 3.6 | 0.74, 0.36, 0.40, against 0.24 without readers |
| Leader failure beside 1,024 files | 26 to 74 | 0.3, 0.3, 0.3 | 0.23 to 0.26, as before it; saturated for 15 s |
| Reload beside 1,280 files | 14 to 16 | 2.6, 2.4, 2.4 | **2.0, 1.1, 2.0 after 40 s** |
| 400 holders of a log | 22 to 25 | 0.3, 0.3, 0.3 | 0.02 on the busiest server, from 0.14 |
| Leader failure beside 25,600 files with `O_APPEND` | 9 to 20 | 3.6, 2.5, 2.5 | |
| Leader failure beside 400 holders of a sealed file | Over 40 | **38.8**, 1.3, **36.3** | |
| 200 readers of a just-closed file | 8 to 19 | **10.9, 10.0, 12.9** | |

With a faster search for the next leader, the case of the sealed file [passed 5 of 9 runs](bugs/holders_overload_each_primary.md). In three further runs of 80 s, the servers ended at 0.2 to 0.6 cores
after the reload. Their load came in waves, probably because slow size queries make a mount return a lease for 30 s.

## What failed

The first three rows were measured on a machine with a load average above 100, and each changed several things at once.

| Attempt | Result | Change |
|---|---|---|
| Holders subscribe by themselves while their watch is late, and a permit ends after 0.25 s | Writes took 38 s after the leader's failure. The timeout made the limit open-loop, and each late link added subscriptions. | Permits last 1 s. Only one file of a mount substitutes for a watch, and the size queries that follow count too. Writes took 2.3 s. |
| A link is late after 0.9 s, and a mount leaves a coordinator whose reply is 0.55 s late | The servers stayed saturated, and opens took 36 s. Probably a watch was rarely confirmed on all 13 links at once. | 1.6 s, and only silence ends a channel. A new worker starts more updates only after 5 s. |
| A mount polls again at once after a recall, and a watch repeats each published size | About four calls for each holder and append: 0.035 cores on each server, above the quota of 0.03. | The poll waits for the acknowledgement, and published sizes are not repeated: 0.02 cores. |
| The test of idle traffic with 24 mounts | 8,515 against 13,468 frames, probably because the two runs drew different numbers of coordinators. | 60 mounts, which use nearly all. |

## Costs

- A change is published to up to 16 coordinators instead of one. With many appending mounts, the total work of publications grows by that factor. It was not measured.
- A server that stores nothing of a file can be on the path of its writes: see [a cut link](bugs/writer_cut_from_coordinator_stalls_writes.md) and [a slow one](bugs/slow_coordinator_stalls_writes.md).
- Those 16 servers hold all watches, one entry for each replica. The failure of one makes a sixteenth of the mounts subscribe again at all their objects.
- A coordinator opens connections to the addresses in a holder's routes, which it cannot check. It sends nothing to a peer without the cluster's certificate.
- A holder leaves an overdue leader 0.15 to 0.45 s before its deadline. If enrolling takes longer, it loses its pages and inflates the size until it has enrolled.

## Open

An enrollment still costs one subscription and one or two size queries at every object. That keeps the servers busy after a reload, and is why
[readers of a just-closed file](bugs/read_back_after_close_stalls.md) stalled. A holder of the size could rely on a confirmed watch alone, if the watch also reported
truncates and unfinished appends. The leader now seals such a file before it answers most opens, which is not measured on real processes.
