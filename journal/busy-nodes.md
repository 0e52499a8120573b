# Busy nodes that look dead

**Problem.** On 400 servers, 3,000 holders of one file overloaded its primary. Their reports replaced it every 2 s, and each successor got 3,000 handshakes.
Each waiting call also asked the leader ten times a second. A review of the source found the same loop in other detectors.

| Detector | Change | Before | After |
|---|---|--:|--:|
| A client cannot reach a live primary | The interval between role swaps is 20 ms for each report a second, from 2 to 60 s. It starts over after 5 s without a report, so a later fault is not delayed. | A swap every 2 s | At most 6 in 36 s with 400 clients |
| A primary's server seems slow | It stays for 30 s if that begins within 5 s of a role swap or of such a move. | A move every 1.2 s, and writes of 15.7 s | 2.8 s |
| A call waits for a primary | Its reports and layout polls are a quarter of its age apart, from 0.1 to 1 s. Reports and retries have jitter. | 10 requests a second | Under 2 |
| A mount's worker is silent for 0.8 s | One with a runnable thread stays for 10 s, unless its pages may be stale. | Thousands of replacements, with 600 mounts on five CPUs | Unit test only |
| Shard syncs list an object | Listings have four threads of their own, instead of blocking the clients' 48 on one mutex. | Read from the source | Not measured |

The second row is from 400 servers. The first and third are from `role_swaps_and_reports_become_rare_while_they_do_not_help`, in virtual time. The "before" of the third is from the source.

**Why a share of the age.** An exponential back-off can double a stall, and a failover already takes up to 3 s of the 5 s. A quarter of the age bounds that cost, and needs no counter.

**Cost.** If hundreds of clients lose all servers, and then regain all but the primary, they can wait for the interval. That takes two faults. A worker that spins forever is replaced after 10 s instead of 0.8 s.

## A primary at many times its capacity

64 mounts overwrote one object, on six servers with CPU quotas, at 4230ade4. Single runs of 10 s, in calls a second:

| Writers | 4 | 64 | 512 | 1,024 | 2,048 | 4 again |
|---|--:|--:|--:|--:|--:|--:|
| 4 KiB, 0.1 cores | 376 | 789 | | 2,603 | 2,979 | 381 |
| 64 KiB, 0.05 cores | 110 | 133 | 127 | | 114 | 97 |

At 32 times the writers that saturate it, the primary keeps 86% of its peak, no server counts as down, and the next run has no call over 0.2 s. So the storage server needed no further admission.
But the rule for [slow targets](slow-targets.md) avoided the busy server four times in the second row, which moves the object.

## Tried and not kept

**Doubling the interval after each swap that did not help.** An independent tester (a model) cut one mount off from all servers for 36 s, and then only from the primary.
Its write waited another 28 s, against 1.1 s before. The number of reporters tells that case from an overload, and the number of swaps does not.

**The same back-off for slow servers** (in the history, as "Back off from moves of an object that do not help"). With 60 servers and a delay that followed the primary, the object moved
6 times in 120 s instead of 8. The guess that it would visit a tenth of all servers was wrong: it returns to its standbys, whose quarantines already grow.
Removing it was a mistake too: [400 real servers](bugs/new_primaries_seem_slow_in_turn.md) showed the loop within an hour. A narrower rule is now in place.

## Open

A server that one file saturates is still avoided like a slow one. That is right for its other files, but the fourth quarantine starts a rebuild of its data.
Telling the two apart needs the server's CPU time in its heartbeat.
