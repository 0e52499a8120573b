# `ok-to-stop` approved a stop whose shards fit nowhere

**Found by** the project's own tests.

**Symptom.** One coded file took 86% of what eight small servers offered. `ok-to-stop` agreed, and the file stayed degraded after that stop.

**Cause.** The check examined only the space for the replicas of objects.

**Fix.** It plans each file's rebuild with the planners of the repairs, on a map in which the servers are lost, and reserves the space of each plan for the next
file (`planning/src/rebuild_check.rs`). It also refuses if the pool's free bytes are fewer than the stopped targets store.

**Test.** `a_stop_is_approved_only_if_the_rebuild_of_whole_shards_ends`.

**Cost.** A rolling restart in a pool that could not rebuild a server is now refused for coded files too.

**The first fix refused a pool with room.** An independent tester (a model) kept 100 files of 1,000 bytes open beside large ones. Each counted as the mean replica of its target, on top
of the sealed files that make up that mean. Sealed and unsealed files now have separate sums: `small_open_files_do_not_change_the_approval_of_a_stop`.

**Limits.** Reservations add up only within a batch of 4,096 files, and within each of those two kinds. The size of an open file's shard is estimated from its last sweep and the mean of its target's replicas.
