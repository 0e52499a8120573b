# After a leader failure, the holders of a small file overload each of its primaries (open)

**Found by.** An independent tester (a model).

**Symptom.** 400 mounts each read an open, sealed file once in 10 s, on servers with 0.025 cores. After the leader's failure, one server after another
was saturated and declared down, and reads waited for over 40 s. The same reads from 10 mounts took at most 1.4 s.

**Cause,** as read from the source. After 0.8 s without a renewal, all holders go to the primary at once (`client/src/session/page_leases.rs`). A call
that waits 1 s reports it, and the leader replaces it (`controller/src/reconciler/failure_reports.rs`). The successor gets 400 handshakes, and misses
its heartbeats.

**Open,** after a partial fix. Holders now wait for the next leader until 0.15 to 0.45 s before their deadline, and then [spread over several coordinators](../idle-leases.md). With a reserve
of 0.2 to 0.6 s, 1 of 3 runs passed. With the present one, and a search for the successor that the replicas hold, 5 of 9 passed, with calls of at most 2 s. In the others reads still took 30 to 35 s.
The primary uses 80 to 100% of its quota for 10 s or more in the passing runs too, probably because a new leader empties every mount's cache. How many holders move was not counted.

**Test.** The expected-failure test `holders_overload_each_primary`.
