# `migrate` of a file with a lost block does not end

**Found by.** An independent tester (a model).

**How it showed.** `migrate --force` of such a file had not ended after a minute.

**Cause.** By the source, `stores_damage` is false for a migration's destination, so unlike a rebuild it cannot record the lost block.

**Fix.** Once the loss is recorded, and a destination has failed to copy from all replicas, the migration is aborted with that reason.
A drain reports it as its blocker. It tries the file again when the damage is gone, or after a minute. A swap to damaged copies would gain
nothing, because the sources are kept until the write set is complete.

**Test.** `a_migration_fails_until_the_lost_bytes_are_overwritten` and `a_drain_continues_once_the_lost_bytes_are_overwritten`.

**Cost.** None.
