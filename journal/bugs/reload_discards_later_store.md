# After a reload, a store was discarded as overwritten by an earlier write

**Found by** an independent tester (a model).

**Symptom.** `msync` gave `EIO` for a store that followed another mount's write, in 8 of 237 rounds.

**Cause.** A page of the previous worker counted as current only at the last renewal of a lease. A later write that the page already had then seemed to be newer than the store.

**Fix.** The serial number in a page's copy is now the time of its fill, so the format stays. A worker ignores it after one of 0.5.0.

**A second bug.** The same load then lost 2 of 347 stores silently. A new worker dropped the pages only after its first update, and several workers in a row were replaced before that, until the lease had ended.
It now starts to drop them at once.

**Test.** `next_worker_knows_the_time_of_a_fill_after_the_last_renewal` and `blocked_pages::workers_that_end_during_their_first_update_drop_the_pages`. The reproducer lost or refused 0 of 400 stores.

**What remains.** A worker that cannot finish its first update before the inherited lease ends leaves [the old size](late_steps_give_brief_wrong_size.md).
