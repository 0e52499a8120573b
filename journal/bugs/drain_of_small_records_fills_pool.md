# A drain beside a checkpoint of small records fills the pool and stops (open)

**Found by.** An independent tester (a model).

**Symptom.** At 83% of the offered space of six servers, a drain took the pool from 751 to 1,135 MiB and stopped. Overwrites could get `ENOSPC`,
`status` showed no `DRAIN_BLOCKED`, and `server drain --cancel` freed nothing. 0.4.0 reports `DRAIN_BLOCKED`, and leaves the pool unchanged.

**Cause,** as read from the source. The recode [needs more space than it reserves](rebuild_of_small_records_never_ends.md). `start_recode_calls`
(`controller/src/reconciler/recode.rs`) reports a stalled recode only as a repair's blocker.

**Open:** no fix attempted yet.

**Test.** The expected-failure test `drain_of_small_records_fills_pool`.
