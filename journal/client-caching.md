# Client caching

**Conclusion.** Clients cache under read leases, which the leader recalls before a commit. Cold streaming reads became about
5 times as fast, `stat` 7 times and `ls -l` over 16 times, in builds that also differ otherwise. Most of the remaining time
is thread wake-ups in FUSE round trips, and polling did not reduce it.

The section "The kernel's size" describes 0.1.0. [kernel-cache.md](kernel-cache.md) has the design that replaced it.
[small-files.md](small-files.md) later let the kernel cache directories.

**Problem.** Nothing was cached. An open at depth d cost 2d + 2 metadata requests, each confirmed by a quorum, and
each small read was a confirmed round trip. [leases.md](../docs/internals/leases.md#read-leases) describes the leases.

## Gains

`bench/workloads`, two runs (`ls-l-cold` has one before), both builds at the same time, load average 50 to 106 on 32
cores. The earlier binary is from an earlier commit than the leases' parent, and may have other LTO settings, so
other changes are included. The parts of the cache were not measured separately.

| Case | Rate before | Rate after | CPU seconds before | CPU seconds after |
|---|--:|--:|--:|--:|
| `stream-read-cold` | 148–176 | 826–930 | 2.7–3.3 | 1.9–2.0 |
| `shared-input-cold` | 1,100–1,200 | 4,700–9,400 | 10.6 | 2.2–2.3 |
| `copy-out` | 182–195 | 566–600 | 2.3–2.5 | 1.7–2.1 |
| `read-1k-cold` | 637–959 | 12,000–32,000 | 7.3–11.3 | 0.2–0.4 |
| `random-4k-cold` | 714–814 | 471–571 | 2.3–2.8 | 3.2–4.2 |
| `random-4k-warm` | 604–728 | 8,400–15,000 | 2.6–2.9 | 0.1–0.2 |
| `stat-cold` | 749–872 | 5,600 | 10.4–14.6 | 1.3–1.4 |
| `open-read-cold` | 466–496 | 2,000–2,200 | 19.1–24.7 | 5.7–6.2 |
| `create` | 246–253 | 273–428 | 39.1–45.8 | 33.8–37.0 |
| `unlink` | 434–549 | 269–367 | 19.3–23.4 | 18.8–20.9 |
| `ls-l-cold` | 20 | 327–538 | 110.6 | 2.3–3.3 |

Request counts, from `crates/system-tests/tests/system/cache.rs`: reading six stripe units in 1,000-byte calls takes 6
requests, and none the second time. Listing 201 entries, then looking up and querying each, takes 4, and then 1.

In that version cold random reads lost 30%, because a small read fetched its 64 KiB block, and unlink was slower,
because the kernel's lookup leased the file that the unlink then recalled. `ls -l` was slow even when warm.

## Requests per system call

For a file at depth d. The FUSE counts follow from `fs/namei.c` and `fs/fuse/dir.c`; the metadata requests after the
change are asserted by the tests in `cache.rs`, except the first `GETATTR` of a new file.

| Call | FUSE requests | Metadata requests before | After | By |
|---|---|---|---|---|
| `stat`, warm | 2d + 1 | 0 | 0 | |
| `ls -l`, per entry | 4d + 1, now 2d + 1 | 0 | 0 | Refusing `security.selinux`: `ls` then stops asking |
| Open, read and close, warm | 2d + 5 | 1, with a quorum | 0 | Keeping the layout lock for 10 s |
| The same, cold | 2d + 5 | 2, one with a quorum | 2, none with a quorum | The lease replaces the quorum |
| Create, by the directory's only user | 2d + 5 | 6 or more | 1 | Suspending the own lease; counting the cached names; answering the kernel's last `GETATTR` from the create |
| Unlink, likewise | 2d + 2 | 5 or more, and a recall | 2 | Suspending the own leases |
| Listing, warm | 1 per buffer | 1 per page, with a quorum | 0 | Caching pages |

A lookup by a user other than root also read `/proc/PID/status` for the groups. A cached lookup now matches the user
and group IDs alone, since the kernel has just checked the permission. That was not timed.

## The FUSE round trip

On this virtual machine, waking a thread on an idle core takes 50 to 180 µs, and that is 63% of the mount's CPU time
in a profile of `ls -l` (`finish_task_switch` and the unlock after a wake-up); its own code is 18%. One process,
µs per call, two runs in one quiet period, at depth 4. The rows after the first have the savings above.

| Variant | 1 KiB `pread` | `stat` | Open, read, close | Create | Unlink |
|---|--:|--:|--:|--:|--:|
| Before | 53–86 | 2,470–3,120 | 3,370–3,570 | 8,160–8,330 | 7,480–8,050 |
| 4 session threads | 50–68 | 510–740 | 820–1,080 | 4,470–4,550 | 5,180–5,390 |
| 4 threads, one polls for 50 µs after a reply | 87–111 | 830–1,010 | 1,330–1,620 | 5,030–5,830 | 5,390–6,100 |
| 1 thread that polls | 41–47 | 1,310–1,320 | 1,350–1,420 | 5,260–5,670 | 4,960–6,280 |
| 1 thread | 15–16 | 440–560 | 870–1,090 | 5,580–5,890 | 5,400–5,810 |
| Chosen: 4 threads, 3 parked for a single caller (a later run) | 17–61 | 141 | 440–450 | 3,370–3,560 | 3,730–3,800 |

Polling was expected to halve the round trip, and lost. The likely reason is that a thread that sleeps at once lets the
caller run on the same core, whereas a polling one sends it to an idle core. Several threads lose because the kernel
wakes the one that has waited longest. The scheduler does not always keep the pair together, hence the two values of
the last `pread`. The parent of the test file had just changed in each run, so the first row's `stat` includes its second without a lease.

## The kernel's size

From the source of Linux 6.12.y, and tests on 6.18. `copy_file_range`, asynchronous reads and `sendfile` compare the
offset with the kernel's size before they send a request, so the mount can only correct that size beforehand.

| Gap | Outcome |
|---|---|
| After `open`, if the same mount is writing the file: the kernel discards each refresh, and `cp` or `sendfile` ended at the old size | Closed. The open checks the size through a writer's descriptor, and repeats the refresh with writes paused. |
| After the first lock on a descriptor without `O_DIRECT` or pages | Closed, at the cost of one size query per lock |
| A `copy_file_range` loop ended at the old size | Closed, unless its first call starts there |
| `sendfile` and `splice` through an old descriptor | Open on 6.18.44. The 6.12.y source reads them directly, which would close it. |
| Mapped pages and asynchronous reads through an old descriptor | Open: each write would have to wait for every mount that has the file open |
| `RWF_APPEND` | Open. The request does not carry the flag. `/proc/PID/syscall` has it for `pwritev2` alone, and every sequential write would have to read it. Not built. |

[kernel-size.md](kernel-size.md) later closed most of the open rows. Each closed row has a test in `tests/mount/coherence.rs` that failed with the refresh turned off.

## What stays behind, and why

[performance.md](../docs/operator/performance.md#other-workloads) has the figures.

- **Creates and unlinks in one directory.** The kernel holds the directory's lock until the reply, so a mount makes one
  commit at a time. A create is now one request, and still took 3.4 ms. A profile of all nodes during 1,000 creates has
  31% in context switches and wake-ups, and no function above 3% otherwise. Not built: replying to `CREATE` with a
  preallocated ID, and waiting for the commit in the `GETATTR` that follows outside the lock.
- **Small reads, `stat` and `ls -l` against MooseFS.** It lets the kernel answer, for a second or from the page cache.
  We pay a round trip for each read and two for each path component. Through the library, 1 KiB reads run at 229,000
  a second and a long listing at 85,000 names. A kernel timeout starts when the reply is applied, so a pause after
  the lease check would extend it past the lease. It was not built.
- **Cold random reads.** Fetching pages instead of blocks, on the caller's task, changed little by itself (811 to 842
  a second). The rest is the wake-ups of a storage request.
- **A single writer** waits for two durable copies in each call, which both peers buffer.
- **Rereading more than 256 MiB** missed on every extent while the cache evicted in insertion order. It now evicts in a pseudorandom
  order and passes over unused read-ahead once: `stream-read-warm` rose from 677 and 760 to 1,078 and 1,164 in alternating runs.

A renewal that waited for a shared confirmation round delayed each following recall, so an unlink of a file that other
mounts had cached took 25 ms (160 a second over 4 mounts). A holder with recalls now skips that wait (606 a second).

## Commands

`getstripe` and `setstripe` handled one path at a time, and `getstripe -r` and `restore` looked up every component
of each listed file. They now work on 32 paths at once and reuse the listing's IDs; the old code was not timed.
Of a small command's 0.1 s, over 60% of the CPU samples are AWS-LC seeding its generator from CPU jitter. Building with
`AWS_LC_SYS_NO_JITTER_ENTROPY=1` should remove that, and was not tried.

## Choices

These come from reasoning. The alternatives were not built.

| Choice | Alternative | Why not |
|---|---|---|
| One expiry per client, and a recall list | An expiry per file | 100,000 entries would expire during one `ls -l` |
| Recall before the commit | Commit, and delay only the reply | One client could see the change while another still reads the old value |
| Delay the writer's capability | Delay the unseal | A restripe's swap unseals, and must not wait for a client |
| No lease for 1 s after a change that recalled one | Always grant | Each create in a shared directory would recall from every mount |
| A request of its own for renewals | The session's renewal | That one pauses 20 ms between rounds, which a change would wait for |
| Cache in the daemon | Kernel timeouts | A daemon that is paused before its reply extends a relative timeout |
| `default_permissions` | Checks in the daemon alone, which halve a path's requests | The kernel opens FIFOs and sockets without a request |
| Seal for a reader | Lease an unsealed file without writers | Its size is unknown, and a failed write may still arrive |
| Off by default in the library | On | Each program that exits without closing would delay others by 1.5 s |

Three races shaped the rules:

- An unlink must know its file before the commit, so it excludes other changes of that name meanwhile.
- A successor can commit what a deposed leader proposed. So the deposed one cannot answer from its own state about a
  file with a change in progress, although the client's lease is unexpired.
- A restripe's swap can complete a crashed client's append, which changes a sealed file's size. Queueing a restripe
  therefore recalls the leases, and a queued file gets none.

## Checks

The simulator passed 3,000 seeds with the cache; the slowest call under a single fault took 2.2 s. Without the wait
for recalls, 6 of 60 seeds failed under `--fault stale-route`, one of them on a file's size. Without the new leader's
wait, 35 of 60 failed under `--fault leader-change`. It has one writer per directory, so it does not check the first race.

With suspended leases, cached listings and a directory writer that also reads, it passed 600 seeds.

The test of damaged archive copies failed once the cache existed: it got the intact bytes of its previous pass. It now
empties the cache first.
