# One read turns off the trash

**Found by.** An independent tester (a model).

**Symptom.** A read of a released file that could never fit deleted all trash of the pool, and each file that was removed later.

**Cause.** Any shortage set the pool's limit to 0, whatever it lacked. `None` also meant both the unnamed pool and all pools.

**Fix.** [A shortage evicts only what ends it](../trash-evictions.md#shortages), in the pools of its plan.

**Test.** `a_restore_that_cannot_fit_evicts_nothing` and `a_migration_evicts_only_the_files_that_make_it_fit`.

**Cost.** A writer on a full target waits for several smaller evictions, about 3 s apart. A migration that cannot fit aborts up to 1 s later.
