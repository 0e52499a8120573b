# `replaced_disk_stays_failed_beside_move`

**Found by.** An independent tester (a model).

**How it showed.** A source disk of a coded file's slow migration was replaced. `wait` succeeded, but `status` still advised replacing it.

**Cause.** A moving shard refers to its origin until the swap, and `list_servers` reports every lost target that is referenced as failed.

**Fix.** A moving shard forgets its lost sources once it is synced. See [the health of objects](../object-health.md).

**Test.** `a_replaced_disk_leaves_the_status_before_the_swap_of_its_shard`.
