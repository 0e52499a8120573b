# One rule for slow targets

**Conclusion.** Servers and clients share one meter and one comparison, in `crates/flow/src/speed.rs`. The controller also acts on half of the
peers' rate, on latency, and on a starved leader. Stalls over 5 s in the simulator's `--overload` fell from 19% of the seeds to about 1%.

## Causes

Each row includes the earlier ones, and the changes within a row were not run separately. The seeds differ between some rows.

| Change | Stalled seeds |
|---|--:|
| None | 26 of 140, up to 21.9 s |
| A hedged transfer counts until its reply; clients pass a slow shard with a narrower code; round trips are compared; a sweep waits after a slow barrier; the simulator reports transit delays as the real transport does | 4 of 80 |
| Clients also compare queue ages; a write checks its layout after the wait for credit | 6 of 120 |
| At most one shard of a group is passed, and no code gives way to whole copies within 1.5 s; each attempt count is a flow | 13 of 400 |
| A server's capacity decays slowly; a sweep's own duration counts as a barrier | 4 of 400 |
| Servers count once toward the backlogged majority; a relapse is found at once | 5 of 300 |
| A restripe waits after a slow barrier; avoided targets leave the median | 0 of those 300; 5 of the next 120 |
| No new shard on a slow target whose repair has begun, which had made repacks repeat | 5 of about 620 |

The main cause was that a hedge dropped the overtaken call. The slow target then had no pending bytes, ranked first, and collected 5 s of data.

## What went wrong

- **Passing every slow shard.** On 62 one-core servers, those that two jobs shared looked slow to each client, which sees only its share. Clients
  sent 1.9 bytes per byte, and 2,090 MiB/s fell to 1,375. With one shard at most, within the hedge budget, two runs gave 2,254 and 1,927, and one client 1.32.
- **Comparing with idle peers' peaks.** A saturated writer at 15 to 23 MB/s was compared with reads at 98, and nine healthy servers were avoided. With separate
  peaks it was still about six at a time. Three or more backlogged servers are now compared with each other. Only a unit test and the simulator cover that.
- **Rates alone on clients.** Idle peers with a round trip of 15 ms showed no more than a link of 20 Mbit/s.
- **An overloaded leader never handed over,** and one with a tenth of its CPU counted as overloaded: 4.7 s under saturation, 2.3 and 3.4 s without.
  Its CPU time now tells the two apart. In three faults under a lighter load it handed over within 2.5 s, and the slowest call took 1.1 s.

Not built: accepting plain writes of an older generation, and restamping fenced fragments. Both would spare the resends, but change what a refusal proves.

## Half of the peers' rate

Bytes that a healthy disk serves in 2.5 s take under 5 s down to half of its rate, so that threshold leaves no gap. Saturated disks
differed by [up to 1.9](slow-disks.md#one-slow-disk). With 2.4 s of writes in flight, in virtual time:

| Slowdown | 1.2 | 1.8 | 2.0 | 2.2 | 3.0 | 3.9 | 4.5 | 10 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Slowest write (s) | 2.9 | 4.3 | 4.8 | 4.6 | 4.5 | 5.1 | 4.7 | 6.3 |

The last was the disk's return, which waited for the others' backlogs to end. With the earlier median as its reference, and 0.7 s of
confirmation in place of 1 s, all stay under 5 s. [scaling.md](../docs/operator/scaling.md) has the runs on machines.

## Open

`--overload` still stalls in about 1% of its seeds: 6 of about 550, and 5 of about 620 with the last row and a trial change of hedging. Saturating writes took
up to 5.6 s there, and 6.4 s in a similar build; other calls are not timed past 5 s. None had a wrong result, and 2,000 seeds without `--overload` passed.

Those 11 were not traced. Most earlier ones had two to four usable servers, and a repack, sweep or migration that refused the same write several
times. In one, a healthy server was avoided by mistake, and the throttled one then was not.
