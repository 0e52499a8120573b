# A metadata leader with almost no CPU time stalls calls

**Not fixed.** A draft transferred the leadership after three late timers with under 10% of CPU time. It was dropped unmeasured, because those thresholds also hold when all replicas share one overloaded machine.

**Found by.** An independent tester (a model).

**How it showed.** While the leader ran for 10 ms of every 0.7 s, a `chmod` on an idle cluster took 7.0 s, and calls in earlier runs 8 to 26 s. A leader that is paused without a break costs 1.2 s.

**Cause.** Not traced. Probably its heartbeats still prevent an election, while each step of a commit waits for another pause.

**Test.** The case `starved_leader_stalls_calls` passed 5 s in five of five runs.
