# An idle leader without descriptors stopped all changes

**Found by.** An independent tester (a model).

**Symptom.** The leader got `EMFILE` after 30 s without a change. Every change then hung.

**Cause.** Its idle connections for log entries had closed, and could not be opened again. It asked for a transfer, which the followers refused because they lacked its last entry. It then won the election with that entry.

**Fix.** The leader keeps those connections open. After it has asked for a transfer, it does not campaign for 2.5 s if the others can form a quorum.

**Test.** `a_transfer_succeeds_although_only_the_leader_has_the_last_entry` in `crates/consensus/tests/raft/leadership.rs`.

**Cost.** If a follower fails during a transfer, the next election can take 2 s longer.
