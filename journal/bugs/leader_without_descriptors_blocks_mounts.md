# A leader without descriptors blocked new connections

**Found by.** An independent tester (a model).

**Symptom.** A replaced worker and `status` could not connect, while both followers were healthy.

**Cause.** The listener only logged a failed `accept`, and Raft's established connections kept the leader in its role.

**Fix.** A leader that cannot accept for 1 s transfers its leadership. All replicas may be at their limit, so the pause before the next such transfer doubles from 5 s to 10 minutes.

**Test.** `a_leader_that_cannot_accept_connections_is_replaced` in `crates/stripefs/tests/cluster/recovery.rs`.

**Cost.** None in normal operation.
