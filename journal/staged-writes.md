# One durable step for a coded write

**Conclusion.** Making a coded write's reference durable beside its fragments gave eight writers on modelled disks 1.4 times their rate, as much as an unsafe prototype had.
**It is reverted, because it could destroy acknowledged bytes when a writer died.** `69a39bfb` has the code, its tests, and the protocol in `docs/internals/protocol.md`.
[The defects](#why-it-was-reverted) look fixable, but no time remained to test the fixes. So the goal of 220 MiB/s is missed.

**Problem.** Each writer has one call in flight, so a write's latency is the bandwidth. On [400 servers](time-at-full-size.md) the reference took 23 to 40 ms of 51, after the fragments.

## Options

Only the last was built. The others are judged by counting the steps of a write, which were six messages and two flushes in sequence.

| Option | Messages, flushes | Why not |
|---|--:|---|
| The client sends the reference to all copies at once | 4, 2 | It saves no flush, and the copies need an order. |
| The shards acknowledge to the primary | 5, 2 | No flush either, and ten more messages at each primary |
| Stage the reference, and confirm it at the write set without a flush | 6, 1 | Reads would never wait, but it saves no message. On 400 servers a flush was 3.4 ms. A power loss needs the same recovery. |
| The decision is an ordinary write with its own version | 4, 1 | An overlapping write would have to wait for it, or split its codeword. The pending writes would need a new field in every stored state. |
| **The staged entry stays in the tail until a later entry decides it** | 4, 1 | Built. Its four messages run beside the two of the fragments. |

The tail is already durable, replicated and selected at a failover. Generation changes, listings, seals and frees already wait for a commit. So they needed no rule,
and the formats got two variants of a mutation and no field. A write is then acknowledged when the write set has it, which can precede its commit.

| Question | Choice | Rejected |
|---|---|---|
| What stops a late fragment from completing an aborted write? | The client counts fragments for 250 ms, and a primary believes an absence after 280 ms. Write deadlines already rely on the clocks' rates. | Shards that refuse the codeword, which takes a durable record and its deletion |
| When to abort? | Only if the data is undecodable too. | At the first absent fragment: one disk with an unnoticed rollback would lose an acknowledged write. |
| A decodable codeword that lacks fragments? | The primary encodes it again. | Committing it as it is, so that one more disk loses the old and the new bytes |

## Measurements

MiB/s, as the median and range of three runs on 32 vCPUs, without LTO. One build ran with and without staging, with surplus fragments in both. Every byte was verified.
Five clusters of eight [modelled disks](../bench/disks/README.md) shared the machine, on six cores each. The variants on tmpfs had all cores, and ran in turn.

| Records of 1 MiB | Two steps | Staged | Decisions delayed by up to 0.2 s |
|---|--:|--:|--:|
| Modelled disks, 8 writers, 1 GiB | 131 (129–136) | 180 (176–181) | 178 (173–180) |
| ... their median call, ms | 44 | 28 | 28 |
| ... flushes of all disks | 4,002 | 2,510 | 2,500 |
| ... second fill | 174 (159–177) | 252 (252–265) | 263 (255–267) |
| ... second fill, 32 writers | 307 (268–312) | 409 (374–411) | 378 (349–385) |
| ... one writer | 36 (35–36) | 43 (42–44) | 45 (45–46) |
| tmpfs, 512 writers, 4 GiB, six runs | 3,485 (3,348–3,683) | | 3,521 (3,329–3,729) |
| tmpfs, 64 writers | 3,076 (2,982–3,141) | | 3,290 (3,177–3,359) |
| tmpfs, one writer | 257 (247–266) | | 278 (274–303) |

**Wrong guess.** We expected a decision's own flush to delay the next fragments, so at first it waited for another entry. That gains 5% for one writer and nothing for eight,
and leaves more writes for the next primary to decide, so it was removed. Delays of 1 s, and sending the reference before the fragments, changed nothing either.

**Costs.** Reads, `stat` and appends wait for all earlier staged writes of their object. Single runs against the build before surplus fragments, on a machine with four times as many runnable threads
as cores, suggest that this matters. Beside eight writers, the median `stat` took 129 ms instead of 8, and a read 37 instead of 17. The writers were slower in those runs and in one
with a drain, which got 63 MiB/s against 90. None of that was repeated on an idle machine.

## Checks that it passed

| Check | Result |
|---|---|
| The replication model, with a failover, a retry or a later write, a read, and one silent or rolled-back shard | 21.8 million states without a violation. It finds five injected defects. |
| The simulator, of which 600 seeds lost most of the clients' decisions and delayed fragments | 720 seeds of builds before that commit passed. It finds five of six injected defects, but not an append that ignores a staged write. |
| Real processes: six writers, whose mount was killed alone, with one server, or with all seven, of which one stayed down in some rounds | Ten rounds without a wrong byte. Reading the file took at most 1.3 s. |

Three mistakes were fixed before that commit:

- A decision can follow the seal in the history. So the seal's generation no longer proved that a restarted disk has everything.
- A cancelled write waited 4 s for its attempt's deadline, where it had returned at once during its fragments. It still did if the file had page leases.
- Fragments waited for the first query of their primary's clock. By then the client took a healthy shard for slow, had no spare, and wrote inline beside a stalled disk.

## Why it was reverted

A primary that can neither read a dead writer's codeword nor prove that it was never acknowledged commits the reference, so that reads fail instead of returning older bytes.
That was meant for more than `m` lost disks. If the write was not acknowledged, it destroys the bytes that it overwrites, so every such classification must be exact. The model took the shards' answers as given.

| Case | Found by | Proposed fix, not tested |
|---|---|---|
| A migration's shards, or a file's first ones, are not created yet. They answer `MissingReplica`, which counted as a lost disk. Acknowledged bytes then gave `EIO` for good, in two of two runs. A pause of the mount for 1 s sufficed, and its retry then returned success as a duplicate. | An independent tester (a model), on real processes | A missing shard on a present disk is an absent fragment. A client stages only on locations that have taken one of its fragments, which also covers a metadata restore. |
| In a full pool the primary cannot encode the data again, and commits it without parity. | The simulator, in one more seed | Abort if servers that have not restarted prove that the write was never acknowledged. |
| Any known rollback since the start of the object's epoch counts as a possible loss of the fragment, even one from long before the write. | Review; not reproduced | The staged entry names each location's registration. |

The alternative is never to commit such a write, and to wait. That blocks all reads of the object and its file's generation changes, and the primary cannot tell a disk that may return from a removed one.
A metadata restore also ignored undecided writes when it listed damaged files.

## What else stands in the way

- **A first fill** stayed at 180. Its median call of 28 ms would allow 286, but the slowest 1% took about 200 ms, against 80 on a second fill. We suspect
  [the zeros](time-on-hard-disks.md) that precede the appends.
- **Small records** share codewords, and were not staged. The prototype gained only 4 to 9% there.
