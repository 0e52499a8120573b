# `unlink` in the root directory deadlocked with `lseek`

**Found by.** The project, in [parked-reads.md](../parked-reads.md). An independent tester (a model) reproduced it.

**How it showed.** After storage servers were paused for 0.6 s, neither call returned.

**Cause.** `unlink` held the root directory's lock and waited for the inode lock. `lseek` held that and waited for a refresh, which needed the root directory's lock.

**Fix.** The secret directory stays open, so no call on itself passes through the root directory; see [lazy_unmount_exposes_inflated_size.md](lazy_unmount_exposes_inflated_size.md). `OPEN` waits for that directory before it adds a handle. `CREATE` cannot, so a call on itself waits at most 4 s for it, and then fails.

**Test.** `own_calls::unlink_in_the_root_directory_returns_beside_a_seek_that_needs_a_refresh`.

**Cost.** None.
