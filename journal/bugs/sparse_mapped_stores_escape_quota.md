# Sparse stores through a mapping escaped the quota

**Found by.** An independent tester (a model).

**Symptom.** A mapping with one nonzero byte in each 1,024 stored 256 MiB under a limit of 16 MiB.

**Cause.** A write-back was charged for its changed bytes, but a merge of many runs also stores the holes between them.

**Fix.** Each pass of a write-back is charged for the ranges that it sends.

**Test.** `a_write_back_is_charged_for_the_holes_that_it_fills` in `crates/stripefs/tests/mount/quota.rs`, which fails without the fix.

**Cost.** A repeated pass uses the allowance again, until the next measurement.
