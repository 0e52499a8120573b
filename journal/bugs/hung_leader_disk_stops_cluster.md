# A hung disk on the leader stopped the cluster

**Found by.** An independent tester (a model).

**Symptom.** Every metadata call hung for as long as the leader's disk did, although another replica had been elected.

**Cause.** Reads blocked all threads of the old leader's service, while another runtime kept sending keepalives. A node left its leader only after `NotLeader` or a connection error.

**Fix.** A node that gets no answer from its leader for 1.25 s asks the other replicas every 0.5 s whether one leads. If so, all of its waiting calls move there. The search neither delays nor repeats a call to a leader that is only busy.

Reads of a few rows still run on the service's threads. Moving them would cost every cached lookup a change of thread, and a replica whose threads are blocked now harms nobody.

**Test.** `calls_leave_a_former_leader_that_sends_only_keepalives` in `crates/rpc/tests/loopback/metadata_client.rs`.

**Cost.** One timer for each call, and two probes a second to each follower while the leader is silent.
