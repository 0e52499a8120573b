# A migration that has swapped blocks the release of a damaged file (open)

**Found by.** An independent tester (a model).

**Symptom.** A migration began while both servers of one object were down. After their removal it stayed `activating`, and `release` waited for it.

**Cause.** A migration ends once every object has activated its epoch and committed the swap. A release aborts only one that has not swapped.

**Fix.** None was built, for lack of time. It needs a new metadata command that ends such a migration without its lost objects.

**Test.** The expected-failure test `swapped_migration_blocks_archive_recovery`.
