# `migrate` of a file with a lost block does not end (open)

**Found by.** An independent tester (a model).

**How it showed.** `migrate --force` of such a file had not ended after a minute.

**Cause.** By the source, `stores_damage` is false for a migration's destination, so unlike a rebuild it cannot record the lost block.

**Fix.** Not fixed.

**Test.** None yet.
