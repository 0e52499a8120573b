# `wait` ended while two shards of a group were in one failure domain

**Found by.** An independent tester (a model).

**Symptom.** After a change of `server.failure_domain`, `wait` returned, and the loss of that domain then lost most files.

**Cause.** The check compared only the shards' locations, so it ended when the move began. `status` also knew of no conflict until the
leader's first scan of the target had ended.

**Fix.** `shares_domain` compares every location that may hold a fragment's only instance. Such a shard copies as a repair, also within a
paused or limited migration. `wait` lasts while any target's domain check is pending.

**Test.** In `crates/system-tests/tests/system/shard_syncs/repair_priority.rs`:
`a_shared_failure_domain_is_reported_until_the_fragments_have_left_it`.

**Cost.** `wait` lasts for the whole copy.
