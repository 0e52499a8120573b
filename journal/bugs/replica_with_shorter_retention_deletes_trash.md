# A replica with a shorter retention deletes the trash

**Found by.** A review of the source, and an independent tester (a model).

**Symptom.** The election of one replica with `trash_retention_seconds = 0` deleted the trash within seconds.

**Cause.** Each leader used its own setting.

**Fix.** [The longest setting applies](../trash-evictions.md#the-retention), and the leader logs a difference.

**Test.** The simulator's replicas have different retentions, and its defect `use-own-retention` removes the fix.

**Cost.** One call to each follower every 3 s. No file expires while a replica of 0.5.0 runs, or before the finalization while a replica has not answered the leader.
