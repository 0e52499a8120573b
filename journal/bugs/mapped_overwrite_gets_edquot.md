# Overwrites through a mapping got EDQUOT

**Found by.** An independent tester (a model).

**Symptom.** At a full quota, `msync` failed for stores to 32 existing records with holes between them.

**Cause.** [The charge for merged write-backs](sparse_mapped_stores_escape_quota.md) refused a merge, although its runs alone needed no
space.

**Fix.** After such a refusal the runs are charged and stored one by one.

**Test.** `mapped_overwrites_between_holes_succeed_at_a_full_quota` in `crates/stripefs/tests/mount/quota.rs`.

**Cost.** At a full quota, a write-back takes one request for each run.
