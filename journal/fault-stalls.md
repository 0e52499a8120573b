# Where the calls of a saturated cluster waited during faults

**Conclusion.** With a paused or slow server, the slowest write fell from 4.5 to 4.9 s to about 3.8 s, and with a wrong MTU the slowest append from 6.7 to 9.7 s
to about 4 s. The spread without a fault did not change, and [some faults still exceed 5 s](#open).

All runs are [`bench/faults`](../bench/faults/README.md), with 2.3 s of writes in flight, on six CPUs of a machine with a load average of 100 to 220, and BBR.

## Traces

| Fault | A slow call | Cause |
|---|---|---|
| None | 0.7 s for the codeword's credit, 2.5 s for one server's link | A second of writes had chosen its shards before it queued for the links. |
| A paused or slow server | 0.6 s for credit, 2 s for that server, 1.5 s for another link | The replacement of a fragment went to the back of its link's queue. |
| A wrong MTU | An append waited 4.1 s for its backup | The small ping passed, so the silent data connection counted as congested for 3.5 s. |
| A client's delay | Single fragments took 1 to 2 s on their connections | TCP: each connection carried about 0.6 MiB/s beside the others. |

## Changes

1. A repeated fragment has a flow of its own.
2. The window of codewords also shrinks when their fragments wait over 0.2 s for the links.
3. The first ping beside a silent data connection has 9,000 bytes.

The slowest call in seconds, in two runs of 8 s each. The old build is a release build, and the others are one development build.

| Build | No fault | Paused server | Slow link | Wrong MTU: write | Append |
|---|--:|--:|--:|--:|--:|
| Old | 3.3, 3.4 | 4.9, 4.5 | 4.9, 4.7 | 4.6, 4.8 | 9.7, 6.7 |
| 1 and 3 | 3.4, 3.3 | 3.8, 3.7 | 4.0, 4.0 | 4.5, 4.0 | 4.0, 3.1 |
| 2 and 3 | 3.3, 3.5 | 3.8, 3.9 | 4.0, 3.9 | 4.0, 4.3 | 4.1, 3.2 |
| All | 3.7, 3.3 | 3.8, 3.8 | 3.8, 3.6 | 3.7, 4.0 | 4.1, 3.5 |

So either of the first two gives most of the gain. **Wrong guess:** that the second would remove the spread without a fault. The wait only moved to the codeword's credit,
where a mount with 80% of the others' rate queues for longer. It was kept for one run beside continuous migrations, in which a client's slow link
gave 4.9 s with it and 8.1 s without. A server's packet loss gave 5.4 and 6.6 s there, but its pause 8.3 and 7.4 s.

## A small rise of the delay

An independent tester (a model) added 6 ms each way to a busy client's link, and got 24 to 80 MiB/s and writes of 8.9 to 10.7 s.
[The window of all transfers](unequal-clients.md) took a rise of under 50 ms for a queue, and so settled at 320 KiB for each 10 ms of excess.

A delay that lasts 0.4 s now starts a pause of about its own length, which empties the client's own queue. The lowest delay after it is the new base.
Draining the window instead would idle a hard disk's link for a flush; that was not built. In one run each with Reno, the tester's script gave 277 MiB/s and 1.2 s,
against 62 MiB/s and 5.5 s. In the model, a rise from 2 to 20 ms leaves the link 100% busy instead of 30%, and six clients keep equal rates.

## Cost on tmpfs

One release build with the first two changes and the pause switched on and off, alternately, in MiB/s:

| Case | On | Off |
|---|--:|--:|
| `drain-mpi` | 953, 897, 788 | 872, 783, 879 |
| `drain-small-wide` | 350, 415, 418 | 444, 393, 386 |

## Open

[guarantees.md](../docs/user/guarantees.md#measured-stalls) has three runs of each fault.

- **A delayed client** gets 20 to 72% of the fastest mount's rate. Spreading its transfers over four connections raised that from 33 and 41% to 49 and 83%, but writes still
  took 8.9 and 9.0 s, against 7.8 and 9.5 s. With Reno they took 6.9 and 6.7 s, against 4.7 and 7.2 s. It was dropped. Cubic is not allowed in that machine's network namespaces.
- **Two detections in a row.** With a wrong MTU, a write waited 2.1 s for a fragment and then 1.8 s for its reference's backup, whose earlier small packets had probably passed.
- **Appends** of two threads take turns. After a server's cut, one waited 1.2 s for the failover and 2.9 s for page leases. Those beside the leader's packet loss were not traced.
- **A rebuild or migration** takes a share of the links. Continuous migrations of the written file left 32 to 39 of 57 MiB/s, so writes queue for 4 s before any fault. One took 7.9 s as the first restripe began.
