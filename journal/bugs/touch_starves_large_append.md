# Frequent generations starved a large append

**Found by.** An independent tester (a model).

**Symptom.** With a `utime` every 0.1 s, an append over 1,024 stripe units never ended.

**Cause.** The copy of the overflow began again at its start in each generation, and each piece that was already copied cost two round trips.

**Fix.** The copy continues after its last applied piece. That piece either stays, or a truncate has discarded it, and then it must not be copied again either.

**Test.** `an_append_across_many_stripe_units_keeps_its_progress_in_a_new_generation` in `crates/system-tests/tests/system/frequent_truncates.rs`.

**Cost.** None.
