# The fault audit

The audit is independent of the product's code. It lists the promises (docs/guarantees.md),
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

## Not covered

Full disks, failed flushes and slow disks; saturating load; faults that outlast the repair grace period; `fcntl`
locks, `mmap` and soft mounts under faults; archive tiers on several machines; power loss of a client.
