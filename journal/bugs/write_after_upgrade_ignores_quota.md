# A new worker's first writes ignored the quota

**Found by.** An independent tester (a model).

**Symptom.** At a full quota, 11 to 16 of 40 writes succeeded, each after a reload of the mount.

**Cause.** Until its first renewal, a new worker had the default quota revision, which it took for a cluster without limits.

**Fix.** A client that knows no revision asks for an allowance.

**Test.** `a_full_quota_refuses_the_first_write_of_a_new_worker` in `crates/stripefs/tests/mount/quota.rs`, which fails without the fix.

**Cost.** One more request for writes in the first moments of a new worker, which needs the leader for its layouts anyway.
