# A leader behind a stateful firewall kept its role

**Found by.** An independent tester (a model).

**Symptom.** Its firewall dropped new connections and kept the established ones. `status` failed, and a mount hung after a reload.

**Cause.** The [followers' calls to the leader](leader_with_blocked_port_stops_cluster.md) used established connections.

**Fix.** Each check also opens a TCP connection, and fails if that takes 2.5 s.

**Test.** `a_leader_that_accepts_no_connection_is_replaced` in `crates/consensus/tests/raft/leadership.rs`.

**Cost.** Two connections a second for each follower, without TLS.
