# A leader with a blocked port stopped the cluster

**Found by.** An independent tester (a model).

**Symptom.** The leader's firewall dropped packets to its port. Every metadata call hung, although two replicas were healthy.

**Cause.** A leader opens its Raft connections itself, so it kept its quorum.

**Fix.** Twice a second it asks its followers to call it. It transfers the leadership if a majority of the voters reports a failure.

**Test.** `a_leader_that_no_follower_can_call_is_replaced` in `crates/consensus/tests/raft/leadership.rs`.

**Cost.** Four small calls a second for each follower.
