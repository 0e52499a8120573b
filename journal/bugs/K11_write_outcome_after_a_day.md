# A write fails with `EIO` after a partition of over a day

**Found by.** The project's own documents had it as a limit.

**Symptom.** A write whose reply was lost fails although it may have been applied, if its object was replaced and freed over a day ago.

**Cause.** The metadata service keeps a freed object's write IDs for a day.

**Fix.** None. A dead client cannot be told from one that is cut off, so only keeping the write IDs of every freed object forever would remove the limit. That state would grow with each restripe and release. Repeating the write could replace later ones, and reporting success could lose it. The error names the cause, and the write was applied once or never.

**Test.** `the_outcome_of_a_write_is_known_for_a_day_and_then_not_guessed` in `crates/controller-state/src/record/freed.rs` shows the limit in the replicated state. The expected failure `a_write_succeeds_after_a_partition_of_over_a_day` shows the `EIO` on a cluster in virtual time.

**Cost.** None.
