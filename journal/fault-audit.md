# The fault audit

**Conclusion.** Checking the recorded calls of real mounts found wrong results and stalls, above all under saturation, on
slow disks and in the kernel's cache. Runs and findings are in chronological order. [guarantees.md](../docs/user/guarantees.md)
has the current state.

The audit is independent of the product's code. It lists the promises (docs/user/guarantees.md),
records every POSIX call on real mounts while nodes fail, and checks the record.

## Design

- **Exact linearizability per stripe unit**, not a per-byte freshness rule: only an order of whole calls shows a
  torn write or two readers that disagree. The search keeps all possible contents, orders a store only when a
  conflicting call returns, and orders a load as soon as it matches. It checks 2.3 million calls in under a minute.
- **Sizes are checked against bounds**, because a size is a maximum over objects that answer at different times, and
  need not be a value that the file ever had.
- **One clock per history.** Measured clock offsets would widen every call by the round trip, which is about the
  length of a call. Each machine has two mounts instead, and one scenario passes causality through the file system.

## Runs

| Run | Code | Length | Result |
|---|---|---|---|
| 1, one machine | the first harness | 7 min, 57 faults | Clean |
| 2, 13 machines | the same | 10 min, 23 faults | 10 wrong sizes (finding 1), a stall of 3.4 s (finding 2) |
| 3, one machine | with fix 2 and restripes | 28 min, 240 faults | No violation before the injector crashed on a drained server without segment files. The open files' last verification and the leak check did not run. |
| 4, 13 machines | 906755e with fix 1 (9508846) | 30 min, 69 faults, 4.6 million calls, 7,990 finished migrations and restripes, 129 drains | Clean; slowest call under a single fault 1.72 s |
| 5, one machine | ba9dbf8 with releases (1fe85da) | 30 min, 243 faults | Eight migrations stayed queued (finding 3). No wrong result, error or stall; the leak check did not run. |
| 6, one machine | bcd4e5c with fix 3, and the seed of run 5 | 30 min, 251 faults, 2.8 million calls | Clean, with full redundancy and no leak; slowest call under a single fault 1.41 s |
| 7, 13 machines | c364981, with read leases | 9 min, 22 faults, 1.3 million calls | Clean; slowest 1.51 s. The leak check was not run. |
| 8, 13 machines | 3e94f16 | 10 min, 23 faults, 1.5 million calls | 24 calls stalled for up to 7.5 s (finding 4). No wrong result or error; full redundancy and no leak. Every other single fault stalled at most 1.42 s. |
| 9, 13 machines | b66dd93 with fix 4 | 2.5 min, 10 faults on the links of each metadata replica in turn | Clean, with full redundancy and no leak |
| 10, one machine | bba02b4, disk images, saturation | 15 of 30 min, 76 faults, 2.4 million calls | The harness stopped on its own bug (finding 10). No wrong result, error or stall before the cut-off last second; a false `FailoverStorm` (finding 11). |
| 11, 14 machines | bba02b4, saturation | 30 min, 66 faults, 4.4 million calls | **Not clean.** No wrong result or unpermitted error; full redundancy, a clean `fsck` and no leak. 24 stalls: on slow disks (finding 7), under saturation (8) and on the soft mount (9). Finding 11 again. |
| 12, 14 machines | 40db8a0 | 4.5 min, 12 faults, 0.7 million calls | Clean; slowest 3.04 s, saturated. It had no slow disk, so it does not retest finding 7. |
| 13, one machine | 40db8a0, disk images, saturation | 13 min, 106 faults, 1.8 million calls | **Not clean:** one early `EAGAIN` on the soft mount (finding 9). No wrong result, stall or false failover; slowest 3.11 s. `fsck` was clean after each fault; the leak check did not run. |
| 14, 14 machines | The first fixes of findings 7 and 8, saturation | 10 min, the second schedule of run 11, 1.6 million calls | Clean; slowest 3.59 s, and 2.16 s on slow disks |
| 15, 14 machines | 4ce9427 with the scenario `cached-modes`, saturation | 10 min, the third schedule of run 11, 1.5 million calls | Clean; slowest 2.97 s |
| 16, 14 machines | The same with the queue of 8ba2e72 | 6 min, the first 20 faults of run 11, 1.0 million calls | Clean; slowest 3.68 s |
| 17, 12 machines | Near 8ba2e72, four storage servers, saturation | 5 min, slow disks and one-way partitions, 0.7 million calls | **Not clean:** 7 stalls of up to 8.2 s and one `EAGAIN` on a soft mount, all after one fault (finding 13). No wrong result. |
| 18, 14 machines | 6d62d12, saturation | 5 min, the faults of run 17, 0.9 million calls | **Not clean:** one write of 5.6 MB took 6.4 s (finding 13). No wrong result. A storage machine was lost after 53 s, for an unknown reason. |
| 19, 14 machines | 4065a70, saturation | 30 min, the three schedules of run 11 with new seeds, 66 faults, 4.8 million calls, 3,557 finished migrations and restripes, 85 drains | Clean, with full redundancy, a clean `fsck` and no leak. Slowest 3.00 s, saturated and without a fault; 2.96 s under a single fault; 1.61 s on slow disks. |
| 20, one machine | 4065a70, disk images, saturation | 30 min, 189 faults of all 30 kinds, 3.9 million calls | Clean, with `fsck` before each fault, full redundancy and no leak. Slowest 2.73 s under a single fault; no false failover. |
| 21, 14 machines | b4b77c0, seeds 1641 to 1644 | 30 min, 66 faults, 4.7 million calls | **Not clean:** 49 stalls of up to 8.7 s (finding 16) and one `EIO` (17). No wrong result; a clean `fsck` and no leak. |
| 22, one machine | b4b77c0, seed 1640 | 30 min, 191 faults, 4.7 million calls | Clean, with a clean `fsck` and no leak; slowest call under a single fault 2.52 s |

Runs 19 and 20 followed the fixes and were independent of them. Each ran once. Neither repeats the schedule of finding 13. In run 19 one client
counted 4 failovers without a fault, too few for a storm, and the other none. We did not find their cause; each server and disk that the
surviving logs declare down or slow had a fault.

Beside them, 100,000 simulator seeds found finding 14. The test suite ran on two cores of Linux 7.3: 640 tests passed, among them all 63 of
the mount, and one hung (finding 15).

All of runs 14 to 18 but 17 logged slow requests. They were not independent of the fixes, and skipped the leak check. Runs 10 to 22 used release builds without link-time optimization. In run 11 a destroyed server stayed away for 8 minutes.
All its data was rebuilt when a second one was destroyed after 6, and clients lost power and sessions meanwhile.

## Findings

**1. `stat` missed acknowledged writes on Linux 7.3.** Every wrong `fstat` that was inspected overlapped an
`ftruncate` on the same mount. The first guess was a size query that raced with a generation change; the storage
server already checks the generation when it replies. A probe gave the kernel's cached size, the layout's size and
the true size three different values: 103 of 183 `stat` calls during a truncate returned the cached one. The
harness never saw this on Linux 6.18. The mount now holds a `stat` reply until the size change has ended, after
which the probe found 0 of 80. A window remains between the kernel's start of the truncate and the mount's receipt
of it; run 4 did not hit it. Raising the cached size before each reply was rejected untried: it cannot lower a
size, and it would make the kernel discard the reply that refreshes its pages.

**2. One failed link cost a timeout per file.** With a client cut off from one storage server, one `open` took
3.4 s. The client remembered nothing about a server beyond one request, so each new primary there cost another
second. It now reports a server that has just been silent after 100 ms. Writing and reading four files fell from
6.0 s to under 3 s in virtual time, and the slowest call on real machines to 1.6 s.

**3. Leader changes kept dead sessions alive.** In run 5, migrations stayed queued for over 180 s. Each leader
counted a session's silence from zero, and no leader lasted the 36 s that expiry takes: killed mounts' sessions
lived for about 4 minutes. Meanwhile nothing was freed, and a restriped file cannot migrate again before its old objects
are. The leader now commits the silence in steps of 3 s, and commits its end before it grants another lease.

**4. A failed link to the leader stalled calls for as long as it lasted.** The partition between all storage servers and
one metadata replica had hit followers until run 8. The leader kept its quorum and declared the servers down. A client
that lost only its link to the leader had the same problem; the simulator had excluded that link from its single faults.

The first plan was a transfer of leadership when most servers fall silent. It does not help a client, it holds an
election during every real outage of the servers, and an overloaded leader could start a series of them. Instead a
follower relays calls, and relayed heartbeats are the evidence for a transfer. In run 9 the leader lost the storage
servers three times, with stalls of at most 2.39 s, and a client's links cost at most 1.17 s.

**5. A waiting truncate outlived its lock** (found by reading). A client that was cut off during `ftruncate` kept
repeating it after its session had expired, and erased what the next lock holder had written. The request now names
its session.

**6. Calls on a file whose copies were all removed waited forever** (found by reading). `status` listed the path, but a
mount could not even delete the file if it was unsealed. Those calls now fail with `EIO`, and the name still resolves.
There is no override that revives an older copy: it would return old bytes as current ones.

**7. A slow disk was not failed over.** A target counted as stalled only after 2.5 s without any completed write. At
20 operations a second calls took up to 6.1 s, and at 5 MiB/s up to 5.3 s. The harness's own slow disk, which works for
20 ms in every 420 ms, was too mild to show it. The controller now compares the disks' rates; see [slow-disks.md](slow-disks.md).

**8. Saturation alone passed 5 s.** With four of six storage servers left, three reads and a rename took 6.0 to 7.2 s, and
3 MiB writes up to 7.8 s during a one-way partition. We suspected a false failover. In a reproduction, which reached 5.0 s, each step of a call
waited in one disk's FIFO queue behind the saturating files; see [slow-disks.md](slow-disks.md).

**9. A soft mount's 5 s were not exact.** One read waited 14.2 s and then succeeded. We first suspected that the cache's fetch and
its fallbacks each timed out in turn. The cause was another client's writes to the file: each new generation made the read start again,
with a new timeout. An interrupted query now continues its timeout until a server answers.

An `open` also failed after 3.3 s in a trial run, and one after 0.14 s in run 13, because a call that joins a shared query got its
error. We considered changing the harness to count from the start of the outage, and changed the client instead: such a call repeats
the query for the rest of its own 5 s. Tests in virtual time reproduced both faults.

**10. The harness did not flush its own rollback.** A power loss 28 s later left a metadata replica with empty files, and
it refused to start, as it should. The copy is now flushed.

**11. The harness counted swaps as failovers.** It took every standby of the saturated file for a failed replica, but a
swap's sources are standbys until they are retired. It reported 78 and 101 false failovers in run 11, while each of the
ten servers that the surviving logs declare down had a fault. A standby now counts only beside an incomplete member,
which left 0 and 1 in run 12. Runs 10 and 11 therefore say nothing about false failovers on links. A later run
still counted 15 for five faults, while the leader's log showed no false one. We attribute the rest to swaps' sources, which stay while
their object is degraded. The product now reports those as retiring, not as standbys.
A source also retires when it fails, so the harness counts one that retires without a new generation, which every swap
starts. The runs above lacked that rule, and missed such a failover unless its server was declared down.

**12. Returning servers made intact data count as lost** (simulator, 1 seed in 100,000). Catch-up passes that found no
source while both complete replicas were down still counted when those returned. `status` listed the file as damaged,
and a read of a corrupt block failed although the other copy was intact. A pass now counts only if it could ask every replica.

**13. Two or three saturated servers pass 5 s** (open). In run 17 a slow disk was avoided after 1.2 s, while the workload drained another of the
four servers. Calls then took up to 8.2 s until the saturation ended, also after the disk had recovered. We provoked 5.9 s in the same way.
One of the two remaining servers had no idle CPU time, and the slowest writes went to it, at 3 to 7 MiB/s for one object, while neither of its disks had a queue. We suspect that
they wait in its replication connections, which carry many objects but get no larger share than a client's connection. We did not confirm that.
Run 18 had three servers left, beside a lost, a slow and a draining one. Its slow write was six sequential requests, while one disk had 100 MiB queued.

**14. A restore could not use a draining server** (simulator, seed 13741 at 4065a70). Of four servers one was draining, one was cut off, and one
had a disk that was avoided as slow. The plan for a released file's new objects fell back to the draining server, but only a write's command could
permit that. Every proposal was refused, and reads of the file were still waiting after 5 s. A restore now carries the same permission (3fc6619),
and all 100,000 seeds pass. Runs 19 and 20 precede that fix.

**15. The test suite hung as root without `fusermount3`.** The fixture for several machines ran that program to unmount, and panicked in its
destructor. With the nodes killed, the removal of its directory then waited on the hard mount forever. We killed the mount and installed the
program, so that the remaining tests ran. The fixture now unmounts as the product does (c8605bd).

**16. Saturation during a drain passes 5 s with all servers up** (open). Run 21 repeated run 19 with other seeds, and had 49 stalls in two
periods of saturation that overlapped drains. Writes of 8.7 and 6.8 s had waited 8.5 and 6.4 s before any fault began. The second was of 3 MiB, so
several requests in turn, while single writes of 1 MiB took up to 2.8 s. No disk had been declared slow before it. So run 19 does not show that finding 8 is fixed.

The cause is unconfirmed. The saturating threads keep 96 MiB in flight, which is 2.8 s at 35 MB/s if all of it collects at one server.
Rotated rows let writers collect in that way ([direct-writes.md](direct-writes.md#rotated-rows)), and only the disk shares its time among objects: a
connection carries many objects in one order. Next to try: compare this load with and without the rotation, and share connections among objects.

**17. A cut-off client's write failed on a waiting mount.** In run 21 a client was cut off for 45 s with a write in flight. Its session expired, and a
restripe freed the old object, which alone could tell whether the write had been applied. The client reports that as `EIO` by design, rather than
risk applying it twice. The guarantees did not state this, and the harness does not permit it; its check is unchanged. To remove the error, the record of
applied writes has to outlive the object, which it now does; see [late-writes.md](late-writes.md).

## Can the checks fail?

Each row removes one rule from the product, on real processes.

| Defect | Result |
|---|---|
| `fcntl` locks never conflict | 152 mismatches in 15 s |
| A client ignores the loss of its locks | 11 mismatches in 400 s of expiries, with lost increments and wrong sizes |
| A client ignores recalls | Zeros, stale bytes, wrong sizes and wrong names in 25 s |
| A server is down after 0.2 s of silence | `FailoverStorm`, with 81 false failovers in 25 s |
| The engine does not flush | A target does not open after the first power loss. |
| Idle objects are never repaired | Missed twice: every file was in use when the server failed. With the scenario `idle` and a later fault, "the data was not rebuilt". |
| A change does not wait for its recalls | Missed in 25 s, because the recall arrives within the next call's latency. With the scenario `cached-modes` and a mount that is paused for 60 ms of every 90 ms, 2 stale modes in 20 s. |
| Writes have no deadline | **Missed** in 400 s of paused servers. The late write is applied before any later call can tell. |

Catching the last one needs a network that delays an attempt past its error, as the simulator's does. Unit tests show that the checker rejects a late write. No defect was
tried for `fsck`; its own tests plant missing and orphaned replicas.

## Review of the simulator's corruption rule (5b5d534)

The old rule was wrong. It began the next "single" fault while a corrupt copy was undetected, and then required a read of bytes
with no reachable intact copy to return, which no system can do. The new rule keeps every limit, adds the repair within 180 s, and leaves
that combination to the rounds with several faults, which still check its answers. Seeds 0 to 600 inject the same number of each
fault under both rules, so it costs no coverage. The added requirement is weak: with the scrub disabled, 11 of 8,000 seeds failed,
all in the older convergence check and none in it.

## Page leases and the supervisor

**Not clean at 49c38b6**, the last commit audited with all faults. No run lost, corrupted or repeated an acknowledged write. But the kernel's cache
still gave rare old sizes and bytes, one deadlock remained, and stalls passed 5 s.

The scenarios `pages`, `mapped` and `append-flag` are new. On 5b332e5 they found 25 violations in 10 s: old bytes, zeros, old sizes and `EAGAIN`.
All runs used development builds on one machine with 32 cores, which builds kept at a load average of 45 to 140. Without a fault most runs' slowest call took
under 0.7 s, and the stalls cluster at the page lease's 3.5 s, so CPU starvation does not explain them. The figures are no benchmark.

| Run | Code | Faults | Calls | Findings |
|---|---|---|---|---|
| 23 | e9fad53 | 30 s, 7 of workers | 0.1 million | 18, 19, 20 |
| 24 | ffcae46 | 6 min, 44 of all kinds, disk images | 0.8 million | 18 to 25 |
| 25 | ffcae46 | 3 min, 26, most of mounts | 0.5 million | 18 to 21, 25 |
| 26 | 24e8147 | 2 min, 18 of the leader | 0.4 million | 18, 19, 22 |
| 27, 28 | 24e8147, c690ded | 2 min each, 11 pauses of a mount or all storage servers | 0.4 million | 18, 19, 21 to 24 |
| 29 | c690ded | 2 min, 32 of workers | 0.5 million | 18, 19, 20, 26 |
| 30 | 49c38b6 | As run 24 | 0.9 million | 21, 25, 26 |
| 31 | 49c38b6 | As run 29; it stopped after 20 faults | 0.4 million | 20, 27, 28 |
| 32 | 49c38b6 | 200 s, 23 pauses and leader kills | 0.4 million | 29 |
| 33 | 49c38b6 | 150 s, 26 kills and pauses, saturation | 0.5 million | 25, 30 |
| 34 | aa82776 | As run 29; it stopped after 28 faults | | 27, with a truncate in place of the punch |

| | Finding | At 49c38b6 |
|---|---|---|
| 18 | A plain AIO overwrite failed with `EAGAIN`, as a possible `RWF_APPEND`. We first blamed the worker's restart; it needed no fault. | Not seen |
| 19 | An asynchronous read found the end of the file below bytes that its own mount had returned. Across mounts this is now a stated limit. | Not seen |
| 20 | Every replacement of a worker stalled other mounts for 3.5 s, until its leases expired. | Median 0.8 to 1.4 s; a few still take 3.5 s |
| 21 | After a remote truncate had returned, a mapping or `sendfile` showed bytes past the end, mostly during a local truncate. | Once |
| 22 | `ftruncate` and `fallocate` hung until the worker was replaced. Their capability probe expired while it waited through a failover. | Not seen |
| 23 | `open` hung after a pause of its mount, and a page read deadlocked with an invalidation. | Not seen |
| 24 | Old bytes and old sizes, most just after an outage of all storage servers | Not seen |
| 25 | A storage fault costs 3 to 4 s instead of 1 s, and a leader change 4.4 s while a dead session exists. | 5.3 s in a rolling restart, 6.2 s at a leader kill |
| 26 | The kernel's size fell below a write that had returned on the same mount. | Once |
| 27 | After a worker's replacement, a punch, a page read and invalidations waited for each other forever. | Once |
| 28 | `sendfile` failed with `EIO` while another mount's worker was paused. | Once |
| 29 | `sendfile` returned the new size, but zeros in place of a remote extension, on a page with local stores. | Once |
| 30 | Four `open` calls waited 15.5 s, and ended 6 s after a killed mount's session expired. The cause is unknown. | Once |

Run 31 also reported a hole of 160 bytes in an acknowledged write. The punch of finding 27 was on that file, and is the likely cause: a call that never
returns is not in the history.

The harness had three faults of its own:
- An outage excused the whole wait of any call that overlapped it, so a truncate that had already hung for 35 s passed. The time before an outage now counts.
- It repeated the rest of a soft mount's short write, and then rejected the error with which `fsync` rightly reported the failed request. It now reopens the file.
- `names` called `fstat` on a descriptor of a mount that had been killed 3 s earlier.

`pause-mount` and `kill-mount` hit the supervisor too, so nothing can invalidate that kernel's pages. Its cached reads are counted, not checked: up to 1,915 in a run.

## Review of the tests that changed from 5b332e5 to c690ded

| Test | Verdict |
|---|---|
| An unreadable sector, buffered and direct | **Looser in one figure:** it may cost two blocks instead of one, because the engine now gives up the sector's whole page. Stricter otherwise: all other bytes are verified, and failing reads are counted. |
| A corrupt tail entry | As strict. Corrupt bytes must still never be read, and the damage must now be one block. |
| A flipped bit in the index | As strict. The offsets follow the new layout, and include the checksum tables. |
| Simulator: a crashed client's write | **Looser than needed:** after one client's slow link, every client's write may land for 64 s instead of 4 s. It now applies to that client alone. |
| Simulator: names | **Looser than needed:** a replaced file's attributes are accepted without the documented limit of 5 s. They now end 6 s after the rename returns; 1,500 seeds pass with both rules. |
| Simulator: an append's overflow | Looser: it may be split at the bounds of any concurrent change. Stricter: it must be whole, and overwrite nothing. |
| `only_offsets_from_an_inflated_size_append` | **Deleted**, although writes at such a position are still documented to append. |
| Read-only write sets, low-space rebalancing, the inflation of the size | The expectations follow intended changes of behaviour. |
| The mount's other tests, the simulator's rollbacks and permitted errors | As strict or stricter |

## Not covered

The harness checks durability, freshness, atomicity, the content after migrations, leaks, stalls, errors and recovery directly. It does not check
these promises, or only in part:

| Promise | Gap | Other coverage |
|---|---|---|
| The kernel's cache: `copy_file_range`, `lseek`, `io_uring` at the file position, mappings on a soft mount, mounts that cannot inspect their callers | The workload makes none of these calls. | Mount tests, without server faults |
| Permissions, extended attributes, links, times, byte-range and open file description locks | Likewise. It takes whole-file locks and changes modes. | Mount tests |
| Fresh names | The calls on a directory are sequential, except for the race for `O_EXCL`. | Mount tests, the simulator |
| Freshness and atomicity between machines | Only `exchange` and `locks`; linearizability is checked among one machine's mounts. A client that loses power is not checked. | The simulator |
| Migrations yield to load | Only the 5 s limit. The slowdown is not measured, and an aborted migration passes. | Tests in virtual time |
| A stale generation is refused; a failed write is never applied later | Only through wrong content. A write without a deadline was missed. | The simulator |
| The library's errors | All file I/O goes through mounts. | The simulator |
| `EIO` without an intact copy, `ENOSPC` on a full cluster, I/O without a metadata majority, failure domains of several servers | No fault produces these. | Cluster tests, controller tests, tests in virtual time |
| 1.5 s for a recall, 36 s for a dead client's locks, 5 s for a soft error | The limits are 5 s, 90 s, and 11 s for reads only. | |
| `close` and `fsync` report a failed write; signals end a wait | Not checked | Mount tests |
| The limits on hard links and locks | Not reached | No test names their errors. |
| Archive tiers, failed flushes, rollback and corruption | On one machine only. Run 19 had no tier, so it released no file. | The simulator |
| Clock rates | Equal on real machines | The simulator |

## After page leases

Six harness runs at 12a79c7 all had violations; eight at a995c8c had no wrong result. Of 25 simulator ranges of 4,000 seeds at a995c8c,
20 finished and five reached their timeout. Eleven seeds failed. Ten showed [known issues](../docs/known-issues.md).
The other, 73077, is a false difference in `mirror verify`: a covered version was absent while its overwrite was uncommitted.

## Coded files on separate machines

One run of 30 minutes at 33f9868, with two parities, 5 metadata, 12 storage and 2 client machines, and 8 saturating threads. It had 4.8 million calls, 138 finished
drains, five power losses of all servers, and two servers destroyed at once. **No result was wrong.** `fsck` was clean, and no replica remained. The cluster had no archive tier.

**A truncate could wait for a whole page lease without a fault**, which is [fixed](parked-reads.md). Seven times, calls on one small file took about 3.7 s. Six times they included a truncate and a
read through a mapping or `sendfile` on the same mount, and mostly an asynchronous write on either mount. It is [a cycle of waits](lease-waits.md#a-raise-that-waits-for-a-parked-read) that only the lease's expiry ends. Once two such waits followed
each other, and a punch and a read took 7.6 s. Those are the run's two violations.

Before coded writes, at e68c6e3, 5 minutes on 11 machines and two runs of 7 minutes with `--disk-images` had no violation.

## Coded files on one machine

Six runs of 330 s with `--disk-images` at 8b3f2bb had no violation. Two ended early because `fsck` could not check an object that a restripe had not yet
created, which is fixed. Six runs of 270 s at 1a8b893, all with `--servers 8`, had two wrong results:

| Seed | Scenario and fault | Result |
|---|---|---|
| 70 | `pages`, all storage servers paused for 12 s | A mapped read failed at the second page after 13.9 s, beside a truncate on its mount from 131,008 to 9,312 bytes. |
| 72, two parities | `append-flag`, the soft mount paused repeatedly | A mapped read of the second page failed after 1.2 s, although the size was at least 4,896. |

1a8b893 was reverted, but was not the cause. [parked-reads.md](parked-reads.md) has the cycles and their fix.

## A lost append

One of 12 runs of 20 s with `--faults kill-worker` reported `LostAppend` in `append-flag`. The append began on one mount 15 ms after the kill of another
mount's worker. That run had 1a8b893, and its history was not kept.

A directed test now loses an append in the same way. [mount-supervisor.md](mount-supervisor.md#state-that-died-with-the-worker) has the cause and the fix.

## Three runs with saturation

**None is clean at f4df2482, but no check found a wrong result or an unpermitted error.** On separate machines 812 calls passed 5 s. Each run lasted 30 minutes, ran once,
had an archive tier, and ended with full redundancy, a clean `fsck` and no leak.

| Run | Machines | Seeds | Faults | Calls | Finished drains | Violations |
|---|---|---|---|---|---|---|
| 35 | One, with disk images, 8 servers and 32 saturating threads | 1640 | 186 | 4.2 million | 142 | 1 `Inconclusive`; slowest 3.64 s under a single fault |
| 36 | 3 metadata, 8 storage, 4 clients | 1641 to 1644, as in run 21 | 67 | 7.0 million | 127 | 125 stalls of up to 7.1 s, 1 `Inconclusive` |
| 37 | 5 metadata, 10 storage, 4 clients; two parities | 2751 to 2754 | 66 | 5.6 million | 125 | 687 stalls of up to 11.1 s, 4 `Inconclusive` |

Runs 36 and 37 ran in parallel. Each client had two hard mounts, a soft one and 24 saturating threads, which used all of the storage machines' 2 cores. The schedule of run 21 was not kept, so
theirs is new; [guarantees.md](../docs/user/guarantees.md#measured-stalls) lists its kinds. A fault began about every 24 s, without a wait for full redundancy. Each run had three power losses of all servers.
Run 37 lost two servers for good 100 s before its end, and had no degraded object 19 s after their removal. The harness skips `settle` after a violation, so for run 35 we restarted the kept disks and ran it then.

| | Finding | Evidence |
|---|---|---|
| 31 | **Concurrent small records stall, also without a fault** (open). | About 710 of the stalls are writes of 47,008 or 100,000 bytes in `coded-checkpoint`, and 20 more are `fsync` calls beside them. The 136 that were inspected were on the mount with the read-only descriptor, began together and ended one by one. That suggests the kernel's exclusive inode lock; no directed test confirms it. |
| 32 | **`sendfile` stalls.** | 14 calls, of up to 7.0 s without a fault. cc656ecc is a probable fix; it did not reproduce the stall, and no audit followed it. |
| 33 | **A server with a tenth of its CPU time stalls calls** (open). | Four of five faults of 10 s, two of them without saturation: writes, appends, truncates and 52 `open` calls, up to 8.6 s. Run 36 avoided the server after 5.4, 1.8 and 4.9 s. Run 37 did not avoid it in either fault. |
| 34 | **Impaired links pass 5 s under saturation** (open). | Eight writes of 1 MiB took up to 6.2 s when their client's link fell to 150 Mbit/s. Its bytes in flight were not measured, so the documented exception may apply. One append took 5.02 s beside a server with 50 ms of delay and 5% loss. |
| 35 | **The search for an order exceeds 200,000 states** (open, in the harness). | Six stripe units of `coded-checkpoint`. From the source, one read that overlaps many pending, disjoint writes makes the search try each subset of them. A temporary build applied the per-byte rule to those units' 539 reads, and all passed. Their atomicity is unchecked. |

Two false alarms:
- A rehearsal stalled for 9 s at a paused leader. Each replica had asked whether it led at a different moment, so the injector paused the new leader too.
- `check` on the history of a running workload reports `LostAppend`, `Misplaced`, `Zeros` and `WrongSize` near its end, because calls in flight and final reads are missing. None remained in the complete histories.
  Those checks ran twice on the machines under load, at a low priority.

Beside [the usual gaps](#not-covered), the runs do not cover quotas, ACLs, a restore of the metadata, hard disks, a client's power loss, or any later commit.
