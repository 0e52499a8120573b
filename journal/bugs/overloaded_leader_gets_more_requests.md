# An overloaded leader gets more requests

**Finder.** The simulator's `--load leader-overload`, in 8 of 8 seeds. Real processes [showed it too](../leader-load.md#overload).

**Symptom.** 200 mounts send twice the 1,427 cheap queries a second that the leader can answer, for 4 s. It then answers 230 to 380 a second. Five seconds after the end,
queries have taken over 8 s, and heartbeats fail.

**Cause.** No client limits its calls in flight.

1. The leader reads every request before its queue can delay it. The simulator charges a third of a query for that, so reading takes most of the CPU. This share is an estimate.
2. Each request that has waited for 2.5 s is refused, and its client repeats it.
3. Once the leader seems silent, each waiting call is also sent through a follower: 3,255 a second.
4. The mounts' page leases fall back to a subscription at each object: up to 16,600 a second.

**Fix.** The reply to each poll has the number of clients whose requests have waited, and those share a window of 256 calls. Repeating four refused calls at a time had not sufficed,
because the first refusal comes after 2.5 s. A flag with a fixed window of four was rejected: it would throttle a single client with many threads. A call keeps its share for at most
2.5 s, so calls that wait for each other cannot deadlock.

The leader now answers 1,345 to 1,354 queries a second in the overload, against a peak of 1,405 to 1,447 (seeds 1 to 5). The slowest call takes 4.1 s, which is the time to work off the excess.

The first version applied the window to all calls. A second tester blocked 1,500 threads in `flock`, whose held requests filled it, so that a `mkdir` took 10.5 s instead of 0.7.
It now applies to queries of names and attributes, and to refused calls.

**Cost.** During a backlog, a client's queries wait for each other. Clients of 0.5.0, and those without a session, get no window until a refusal.

**Test.** `a_leader_with_twice_its_load_keeps_its_throughput_and_recovers`.
