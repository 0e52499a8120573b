# Not waiting for the slowest shard

**Conclusion.** Where single servers are late and bandwidth is not the limit, a codeword gets one more parity fragment on the spare, and its write needs any k + m.
Beside pausing servers that gives 1.4 times the rate. On 64 real machines it shortens the slowest 1% of the writes, and gains little bandwidth. On [400](time-at-full-size.md#after-the-new-leases-and-surplus-fragments) it gained nothing, and sent 9% more. Hard disks gain nothing. The reference still waits for all of its copies.

**Problem.** On [400 servers](time-at-full-size.md), 6 of 10 fragments were durable after 15 to 20 ms, and the last one 23 to 28 ms later. Hedges start after 50 ms at the earliest.

## Options

Mean milliseconds until 10 fragments are durable, from random draws of two distributions that we fitted to those two figures. One is log-normal. In the other, 13% of the transfers
meet a pause with a Pareto distribution. Neither has queues or the existing hedges.

| Option | Log-normal | Pauses | Result |
|---|--:|--:|---|
| None | 45 | 48 | |
| A copy of one fragment on the spare, at once | 44 | 45 | It is seldom a copy of the late one. |
| A hedge as soon as only one fragment is missing | 38 | 28 | It starts a round trip late, and changes the reference, so it would not combine with [staged writes](staged-writes.md). |
| The same for the last two, with two spares | 35 | 24 | |
| **One more parity fragment, at once** | 32 | 23 | Kept |
| Two; three | 27; 23 | 18; 16 | Not built. Each costs another tenth of the bytes and a failure domain, and the reference's 20 to 22 ms would hide most of the gain. |

A reference to only the first k + m was not built: most codewords would lack a data fragment for good, so that their reads would decode. So the reference names all k + m + 1. To a reader
that is a code with one more parity, which may be missing. A mount of 0.5.0 read such a file with two servers down. The writer frees the surplus within a round trip of the last fragment.
Leaving that to sweeps would need no request, but would hold a tenth more space for up to 20 minutes.

## The signal

A client that timed only its own gain would send a surplus under saturation too, and lengthen everybody's queues. So the wait for the last fragment must exceed the delay that
all fragments share. [coding.md](../docs/operator/coding.md#surplus-fragments) has the rule.

**Wrong guess.** The first rule counted only the time in the client and the server, since we expected the link windows to move the network's queue into the client. With two writers on each
of four mounts they did not: behind one link of 400 Mbit/s, 60% of the codewords got a surplus. Now the first fragment's latency counts too, and the gain must be twice the share of the bytes.
A replay of the recorded timings gave 0% instead of 61 and 30% for two such runs, and 97% for both rules beside pausing servers. All figures below are of the first rule.

## Measured

MiB/s of three alternating runs of one build, on 32 idle vCPUs without LTO. Every byte was verified. The kernel lacked `netem`, so `bench/stragglers.py` pauses the servers instead.

| Writes of 1 MiB | Without | With | Codewords with a surplus |
|---|--:|--:|--:|
| 12 writers, 64 servers that each pause for 10% of the time | 320, 370, 421 | 509, 406, 602 | 99 to 100% |
| ... the median write (ms) | 13.6, 9.4, 9.4 | 6.6, 5.4, 6.2 | |
| 512 writers, 64 servers on tmpfs, which saturate the CPUs | 1,625 (the machine's first large run), 3,240, 3,291 | 3,209, 3,479, 3,537 | 0 to 3% |
| 8 writers on modelled disks | 135, 134, 135 | 133, 133, 137 | 0% |
| ... with the surplus forced, which writes 17% more | | 136, 136, 138 | 100% |
| 512 writers on modelled disks with a drain, 4 GiB | Not run | 610, 658, 656 | 0 to 2% |

The run with the surplus always came second, which probably explains the third row. A hard disk's delays are bounded by its flush, so the last fragment follows the previous one by only 4 ms.

On 64 machines with 80 writers, 90% of the clients had finished after 7.1, 6.8 and 6.5 s, against 7.2, 6.8 and 7.3 s with 0.5.0. The 99th percentile of a write fell from 285–512 to 231–260 ms,
and the median rose from 44 to 47 ms. The servers' CPUs were 56 to 61% busy.

**Costs.** A freed surplus is garbage in its disk's log, which needs a hole or a compaction once the disk fills. We did not measure that. A reference is up to 25 bytes longer, and each codeword costs two more requests.

## The reference

Beside pausing servers the fragments now take 3 ms, and the reference the other 13 to 18 of a mean write. It meets a pause on one of its three servers in a quarter of the writes. We left it:

| Option | Model (ms), against 22 and 20 | Obstacle |
|---|--:|---|
| Return with two of three copies | 16, 15 | The write would survive one lost disk, where the manual promises two. |
| A fourth member, of which any three suffice | 18, 16 | Any one member of the write set holds every acknowledged write, and so can become the primary. With a quorum, a failover needs two, and so do the proofs for rolled-back disks and reads from backups. That is another replication protocol, for 4 ms. |

The primary assigns the version, so no quorum passes a late primary.
