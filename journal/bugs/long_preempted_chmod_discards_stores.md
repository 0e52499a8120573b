# A `chmod` that outlasted the page lease discarded a later store

**Found by** an independent tester (a model). It was a regression since 0.5.0.

**Symptom.** A thread got no CPU for 5 s after the reply to its `fchmod`. A store to another mount's extension was lost despite `msync`, in 5 of 6 rounds.

**Cause.** The lost lease inflated the size, so the caller found another size than in its reply, and truncated the pages. The mount saw the marker, raised the size and released a page read meanwhile.
A new worker also gave up the marker after one lease, although the thread had not run.

**Fix.** No inflation precedes the marker of a `chmod`, `link` or `CREATE`. A new worker waits while the thread is runnable. An `O_RDWR` open waits for such a reply that changes the size.
[The model](../kernel-size-model.md) then found the same mistake with a raise that had outlasted its update, for which a `chmod` now waits. See [the options](../unapplied-replies.md#options).

**Test.** `late_replies::reply_to_a_chmod_after_the_lease_discards_no_store_and_zeroes_no_remote_write`, `late_replies::reply_to_a_chmod_after_the_next_workers_lease_discards_no_store`,
`mappable_open_waits_for_a_chmod_that_discards_pages`, and in the model `long_preempted_chmod_discards_stores` and `chmod_waits_for_a_raise_that_has_outlasted_its_update`.

**Cost.** From the end of the lease until that thread runs, the kernel has the old end of file. The reproducer's store to a later page now gets `SIGBUS`; 0.5.0 kept it.
The expected failure `preempted_chmod_faults_mapping` shows that. Only an inflated size makes such a fault send a request, and the caller would then wait for its page while it holds the lock that proves its end.
