# `metadata remove` beside a follower with a hung disk stopped all changes

**Found by.** An independent tester (a model).

**Symptom.** One of three replicas had a hung disk. The removal of the other follower was accepted, and every change then hung.

**Cause.** The check of the resulting quorum used probes, which need no disk.

**Fix.** The leader first commits an empty entry, and refuses the change unless a majority of the resulting voters flushes it within 4 s.

**Test.** `a_removal_whose_quorum_needs_a_follower_that_flushes_nothing_is_refused` in `crates/consensus/tests/raft/membership.rs`.

**Cost.** One more commit for each change of the voters.
