# A leader whose link dropped large packets kept its role

**Found by.** An independent tester (a model).

**Symptom.** The first write of a file took 11 to 18 s, and a large `setxattr` hung.

**Cause.** Raft's heartbeats and those of the storage servers are small.

**Fix.** The [followers' calls to the leader](leader_with_blocked_port_stops_cluster.md) carry 10,000 bytes each way.

**Test.** `a_leader_whose_link_drops_large_packets_is_replaced` in `crates/consensus/tests/raft/leadership.rs`.

**Cost.** 40 kB/s for each follower.
