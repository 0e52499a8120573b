# An automatic repack deletes the trash

**Found by.** An independent tester (a model).

**Symptom.** A repack for age lacked space on one small target, deleted the trash of a pool that was 90% free, and aborted.

**Cause.** Each planner waited if the pool had any trash, and each such wait evicted all of it.

**Fix.** The planners no longer know of the trash. Only [required work](../trash-evictions.md#shortages) asks for its space.

**Test.** `only_required_work_asks_for_the_trash`, and `a_migration_evicts_only_the_files_that_make_it_fit`.

**Cost.** An automatic repack that would fit without the trash aborts, and is tried again by a later scan.
