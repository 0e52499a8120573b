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

## Shares that follow the wait

**Measured, but not in the product.** The first two changes below, which are commit 06572b84, are worth finishing. They were ready too late for an independent test, and have not run in the simulator or beside 0.5.0.
Each comparison is one release build with switches, on four CPUs that two clusters shared. The queue age is how long a client's oldest write has waited for its codeword's credit.

### Link windows that grow with the queue age

Both byte targets of a client's transfers are multiplied by (queue age / 2 s)³, within 1 and 4. One run each:

| Fault | Slowest mount: off | On | Slowest write (s): off | On | Slowest append (s): off | On |
|---|--:|--:|--:|--:|--:|--:|
| None | 90% | 90% | 3.8 | 3.1 | 2.1 | 2.1 |
| An empty disk | 82% | 97% | 3.9 | 3.9 | 2.2 | 2.1 |
| A server is cut off one way | 89% | 93% | 4.3 | 3.9 | 2.8 | 3.1 |
| A delayed server | 56% | 95% | 4.3 | 3.7 | 2.3 | 3.6 |
| A wrong MTU | 75% | 97% | 5.5 | **5.6** | 3.9 | 3.6 |

**Wrong guess:** that unequal shares were the common cause of the stalls. This equalizes the mounts, but alone it fixes no known issue. A wrong MTU still needs two detections in a row,
and appends beside a lossy leader took 5.4 s against 5.8 s. Beside migrations, (queue age / 1.5 s)² left writes at 5.5 to 7.6 s, and its deeper network queues raised appends from 1.5 to 2.3 s to 2.2 to 3.7 s.

### Background work that yields

From a queue age of 2 s, a client adds that age to its fragments, as a second trailer after the job's. For the next second, a saturated server gives each background class
the weight 1 in place of 2 to 16. The slowest write in seconds, in consecutive phases of `--migrate`:

| Build | No fault | Paused server | After its return | Paused server | After its return |
|---|--:|--:|--:|--:|--:|
| Both changes off | 4.7 | 5.6 | 7.2 | 6.1 | 7.7 |
| The windows alone, in an earlier build | 3.8 | 5.8 | 4.8 | 7.7 | 4.3 |
| Both on | 4.0 | **5.0** | 3.9 | **5.1** | 3.6 |

With an empty disk, both changes and the new connections below gave 3.5 and 3.6 s, at 50 and 51 MiB/s against 46. The rebuild's own time was not measured. Its share falls from 50% to 6% while a client is behind.

**Wrong guess:** that the copies took the third of the rate that `--migrate` costs. The servers' counters show about 10% for them. Most of the loss is the layout: after a restripe, six of the eight
servers take fragments, and during a migration only four were saturated. With one more paused, 34 MiB/s serve the 128 MiB in flight in 3.8 s, before any detection.

The cost of both, alternately, with every byte verified. The tmpfs runs stayed near or below a queue age of 2 s, on a busy machine.

| Case | Off | On |
|---|--:|--:|
| `drain-mpi`, 2 GiB on tmpfs: MiB/s | 465, 448, 410 | 628, 405, 498 |
| Its drain (s) | 1.9, 1.7, 1.9 | 2.9, 2.0, 3.1 |
| `drain-1m`, 1 GiB on modelled disks of 40 MB/s: MiB/s | 130, 125 | 129, 127 |
| Its slowest write (s) | 5.7, 5.6 | 6.2, 5.9 |

### New connections for a delayed client

Larger windows do not help that client: with factors of up to 8 and 16, it got 30 to 45% and writes of 6.7 to 10.3 s. `ss -ti` shows why. BBR keeps its lowest round trip of 0.05 to 1 ms for up to
10 s after the path has changed to 120 ms, so the congestion windows of some connections fall to 28 to 60 packets. Reno gave 34 and 47%, and was not traced.

So the client opened new data connections, and measured its base times again, when the lowest network time of 0.4 s exceeded twice the earlier one by 60 ms. That gave 55 to 81% and writes of 4.7, 5.1, 6.3 and 6.1 s.
Spreading the fragments over four new connections gave 9.7 and 8.4 s. The rule also fired up to six times in two faults, and an overload could make thousands of clients reconnect at once. It was dropped.

## Open

[guarantees.md](../docs/user/guarantees.md#measured-stalls) has three runs of each fault.

- **A delayed client** gets 20 to 72% of the fastest mount's rate. Spreading its transfers over four connections raised that from 33 and 41% to 49 and 83%, but writes still
  took 8.9 and 9.0 s, against 7.8 and 9.5 s. With Reno they took 6.9 and 6.7 s, against 4.7 and 7.2 s. It was dropped. Cubic is not allowed in that machine's network namespaces.
- **Two detections in a row.** With a wrong MTU, a write waited 2.1 s for a fragment and then 1.8 s for its reference's backup, whose earlier small packets had probably passed.
- **Appends** of two threads take turns. After a server's cut, one waited 1.2 s for the failover and 2.9 s for page leases. Those beside the leader's packet loss were not traced.
- **A rebuild or migration** takes a share of the links. Continuous migrations of the written file left 32 to 39 of 57 MiB/s, so writes queue for 4 s before any fault. One took 7.9 s as the first restripe began.
