# Client caching

**Problem.** Nothing was cached. An open at depth d cost 2d + 2 metadata requests, each confirmed by a quorum, and
each small read was a confirmed round trip. [protocol.md](../docs/protocol.md#read-leases) describes the leases.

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

Request counts, from `crates/client/tests/system/cache.rs`: reading six stripe units in 1,000-byte calls takes 6
requests, and none the second time. Listing 201 entries, then looking up and querying each, takes 4, and then 1.

## What got worse or stayed slow

- **Cold random reads lost about 30%.** A read below 16 KiB fetches its 64 KiB block, which was assumed to cost little
  more. The likely fix, not tried, is to fetch whole blocks only for small files or after repeated misses.
- **Unlink was slower in both runs.** The likely cause, not isolated, is that the kernel's lookup leases the file and
  the unlink then recalls it. Granting no lease from a lookup in a changing directory would avoid that, but costs
  each `stat` there a request.
- **Creates gained little.** The kernel asks for the changing directory's attributes several times per create, and
  holds its lock meanwhile.
- **`ls -l` is slow even when warm.** It was not profiled. The kernel repeats the lookup and the permission check of
  every component, for each of an entry's system calls.

## Choices

These come from reasoning. The alternatives were not built.

| Choice | Alternative | Why not |
|---|---|---|
| One expiry per client, and a recall list | An expiry per file | 100,000 entries would expire during one `ls -l` |
| Recall before the commit | Commit, and delay only the reply | One client could see the change while another still reads the old value |
| Delay the writer's capability | Delay the unseal | A restripe's swap unseals, and must not wait for a client |
| No lease for 1 s after a change | Always grant | Each create in a shared directory would recall from every mount |
| A request of its own for renewals | The session's renewal | That one pauses 20 ms between rounds, which a change would wait for |
| Cache in the daemon | Kernel timeouts | A daemon that is paused before its reply extends a relative timeout |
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

The test of damaged archive copies failed once the cache existed: it got the intact bytes of its previous pass. It now
empties the cache first.
