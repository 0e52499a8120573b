# An overloaded leader gets more requests

**Finder.** The simulator's `--load leader-overload`, in 8 of 8 seeds. Real processes [showed it too](../leader-load.md#overload).

**Symptom.** 200 mounts send twice the 1,427 cheap queries a second that the leader can answer, for 4 s. It then answers 230 to 380 a second. Five seconds after the end,
queries have taken over 8 s, and heartbeats fail.

**Cause.** No client limits its calls in flight.

1. The leader reads every request before its queue can delay it. The simulator charges a third of a query for that, so reading takes most of the CPU. This share is an estimate.
2. Each request that has waited for 2.5 s is refused, and its client repeats it.
3. Once the leader seems silent, each waiting call is also sent through a follower: 3,255 a second.
4. The mounts' page leases fall back to a subscription at each object: up to 16,600 a second.

**Fix.** Open. A client now repeats four refused calls at a time, and the run still fails. A limit on each client's calls in flight, from which polls are exempt, would bound steps 1 to 3. It has not been tried.

**Test.** `a_leader_with_twice_its_load_keeps_its_throughput_and_recovers` is an expected failure.
