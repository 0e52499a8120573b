# Two clients held exclusive `flock` locks on one file

**Found by.** An independent tester (a model).

**Symptom.** Library clients got exclusive `Flock` locks with the ranges 0..10 and 10..20.

**Cause.** The client took each such request for the whole file, but sent its range, which the leader compares.

**Fix.** The client sends the whole range.

**Test.** `flock_locks_with_disjoint_ranges_conflict` in `crates/system-tests/tests/system/files.rs`.

**Cost.** None.
