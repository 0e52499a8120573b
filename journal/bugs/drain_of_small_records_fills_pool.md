# A drain beside a checkpoint of small records fills the pool and stops

**Found by.** An independent tester (a model).

**Symptom.** At 83% of the offered space of six servers, a drain took the pool from 751 to 1,135 MiB and stopped. Overwrites could get `ENOSPC`,
`status` showed no `DRAIN_BLOCKED`, and `server drain --cancel` freed nothing. 0.4.0 reports `DRAIN_BLOCKED`, and leaves the pool unchanged.

**Cause.** The recode [needs more space than it reserves](rebuild_of_small_records_never_ends.md). `start_recode_calls`
(`controller/src/reconciler/recode.rs`) reports a stalled recode only as a repair's blocker.

**Fix.** The recode runs in [rounds](../recode-rounds.md). That of a drain leaves the space that overwrites need, both at its admission and in each round.
A stalled recode is reported as `DRAIN_BLOCKED`. Once the drain is cancelled, a recode to the wider code replaces it.

**Test.** In `crates/system-tests/tests/system/space/coded/recode.rs`: `a_checkpoint_of_small_records_is_drained_in_a_nearly_full_pool`,
`a_drain_that_loses_its_space_is_reported_and_can_be_cancelled`.

**Cost.** A drain that needs a recode is refused 1/64 of a target earlier, or at most 1 GiB.
