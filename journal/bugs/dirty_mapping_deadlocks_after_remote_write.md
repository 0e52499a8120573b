# Blocked invalidations took all blocking threads

**Found by** an independent tester (a model).

**Symptom.** With 128 MiB of unsynced stores, a remote write and a page fault hung the mount for good.

**Cause.** After a lost lease, each write-back started another invalidation. 512 of them waited for a parked read, whose release needed a thread of
the same pool.

**Fix.** A mount's blocking pool has no limit. A sweep starts another invalidation only after a page has blocked it for 50 ms, and only for the rest
of its own part.

**Test.** `mappings::dirty_pages_are_dropped_in_an_outage_and_stored_by_the_next_worker` covers the sweep.
`blocked_pages::blocked_invalidations_leave_a_thread_for_the_refresh` covers the pool.

**Cost.** None.
