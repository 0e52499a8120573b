# An empty disk of another cluster suspended the whole cluster

**Found by.** An independent tester (a model).

**Symptom.** If its server repeated the first registration, the leader recorded a false `METADATA_ROLLED_BACK`.

**Cause.** The leader ignored the foreign label's position, but took its epoch as evidence once it knew the disk.

**Fix.** It ignores the epoch of a foreign label too.

**Test.** `the_epoch_in_the_label_of_another_cluster_is_no_evidence_of_a_rollback` in `crates/system-tests/tests/system/old_state.rs`.

**Cost.** None.
