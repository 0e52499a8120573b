# One user's limited restores blocked other restores and drains

**Found by.** An independent tester (a model).

**Symptom.** After `restore -W 1K` of a few files, no other restore copied anything, and a drain of one of six servers was blocked.

**Cause.** A restore held its slots while it slept. A drain that needs a repack waits for the file's fill.

**Fix.** A limited restore returns to the end of the queue every 2 s, and loses its limit while a drain or repair waits for it. That alone
still starved the test's restore: released slots went to the waiters of the lowest target first. They now go to the oldest waiter of all
released targets.

**Test.** In `crates/system-tests/tests/system/shard_syncs/repair_priority.rs`: `a_limited_restore_holds_up_neither_another_restore_nor_a_drain`.
In `slots.rs`: `the_oldest_waiter_of_any_released_target_is_admitted_first`.

**Cost.** Beside other restores, a limited one can run below its limit.

**Unchanged.** Any reader of a file may replace the limit of its restore, as documented. Reads are never limited.
