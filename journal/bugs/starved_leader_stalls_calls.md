# A metadata leader with almost no CPU time stalls calls

**Fixed.** A draft transferred the leadership after three late timers with under 10% of CPU time. It was dropped unmeasured, because those thresholds also hold when all replicas share one overloaded machine.

**Found by.** An independent tester (a model).

**How it showed.** While the leader ran for 10 ms of every 0.7 s, a `chmod` on an idle cluster took 7.0 s, and calls in earlier runs 8 to 26 s. A leader that is paused without a break costs 1.2 s.

**Cause.** Its heartbeats still prevented an election. A handover needed three late heartbeats of most servers, and the first never counted, because a
server compared the followers only once it expected a delay. At one heartbeat for each pause, that took over 5 s.

**Fix.** A server asks the followers as soon as a heartbeat is overdue, and reports the leader after 0.45 s of delays in total. The leader hands over
after its own second pause within 2 s. In three such faults the slowest call took 2.1 s.

**Test.** `a_leader_is_reported_after_one_long_delay_or_several_short_ones`.
