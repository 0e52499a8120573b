# After a reload, the kernel ended a write-back at an old size

**Found by** an independent tester (a model), also as `reload_in_outage_loses_store`. 0.5.0 has it too.

**Symptom.** A store to another mount's extension was lost despite `msync`: in 6 of 2,699 rounds beside a `fallocate`, and in 5 of 622 with a link outage.

**Cause.** While a new worker's size is unknown, a parked page read continued as soon as the kernel's size was not too large. That size could lack an extension that had returned.

**Fix.** If a program can store to the page, the read first raises the size to the end of its data. A wait for the update was rejected: a call of its refresh can wait for that page.

**Test.** `page_read_of_a_new_worker_raises_a_size_that_would_omit_its_stores` and `refresh_does_not_undo_the_raise_for_a_page_read`, which cover only the decisions. A mount test with a preempted `fallocate`
passed without the fix, and was removed. The reproducers lost 0 of 2,760 and 0 of 1,063 rounds.
