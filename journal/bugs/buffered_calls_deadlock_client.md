# Calls that were not polled blocked all others

**Found by.** An independent tester (a model).

**Symptom.** A loop over `StreamExt::buffered` hung without a timeout when its body awaited another call.

**Cause.** A call holds send credit, its turn in a shared query, or the search for the leader, in its caller's future. `buffered` does not poll its futures while the loop's body runs.

**Fix.** [A task polls each pending call](../unpolled-calls.md).

**Test.** `a_call_that_is_not_polled_blocks_no_other_call` in `crates/system-tests/tests/system/flow_control.rs`.

**Cost.** One task for each library call that the cache does not answer. A mount spawns none, but allocates each such call on the heap.
