# After a leader failure, the holders of a small file overload each of its primaries (open)

**Found by.** An independent tester (a model).

**Symptom.** 400 mounts each read an open, sealed file once in 10 s, on servers with 0.025 cores. After the leader's failure, one server after another
was saturated and declared down, and reads waited for over 40 s. The same reads from 10 mounts took at most 1.4 s.

**Cause,** as read from the source. After 0.8 s without a renewal, all holders go to the primary at once (`client/src/session/page_leases.rs`). A call
that waits 1 s reports it, and the leader replaces it (`controller/src/reconciler/failure_reports.rs`). The successor gets 400 handshakes, and misses
its heartbeats.

**Open:** no fix attempted yet.

**Test.** The expected-failure test `holders_overload_each_primary`.
