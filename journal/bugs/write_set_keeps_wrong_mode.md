# A write set kept its mode while its members stayed the same

**Found by.** A model, in the source.

**How it showed.** In a test of the planner, a write set of one stayed writable after the minimum copy count had risen to two.
No write on one disk was seen in a cluster, also not after the cancelled migration of an incomplete lone copy.

**Cause.** The planner compared only the members. It thus would not correct a mirror, swap or abort, whose epochs are always writable.
Those relied on a failover that abandons the destinations of a read-only write set first.

**Fix.** The planner compares the mode too. A migration neither mirrors nor swaps while a read-only write set has a destination.

**Test.** `a_write_set_with_the_same_members_follows_the_minimum_copy_count`, which failed without the fix. The migration's check has no test.

**Cost.** None.
