# A metadata follower with a hung disk counted as up

**Found by.** An independent tester (a model).

**Symptom.** On a quiet cluster, `status` and `wait` accepted such a follower, although the cluster could not lose another replica.

**Cause.** Heartbeats need no disk, and its lag stayed below the limit of `wait`.

**Fix.** A follower counts as down once it has flushed none of its pending entries for 5 s. Even an idle leader commits one entry a minute.

**Test.** `a_follower_that_flushes_no_entry_is_listed_as_down` in `crates/consensus/tests/raft/leadership.rs`.

**Cost.** None.
