# A migration that has swapped blocks the release of a damaged file

**Found by.** An independent tester (a model).

**Symptom.** A migration began while both servers of one object were down. After their removal it stayed `activating`, and `release` waited for it.

**Cause.** A migration ends once every object has activated its epoch and committed the swap. A release aborts only one that has not swapped.

**Fix.** A swap ends without the objects that the record lists as lost. See [the health of objects](../object-health.md).

**Test.** `a_migration_that_has_swapped_without_a_lost_object_blocks_no_release`.
