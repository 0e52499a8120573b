# A mapping was stale after SIGHUP

**Found by** an independent tester (a model).

**Symptom.** With 96 MiB of unsynced stores, a clean page kept its old byte for 18 to 30 s after a remote write.

**Cause.** The new worker assumed that it had no pages, leased only the size, and dropped the old pages at one replicated write each.

**Fix.** A record tells it which files have pages. It leases those pages at once, and drops the old ones with [deferred
write-backs](dirty_mapping_misses_remote_write.md).

**Test.** `mappings::dirty_pages_are_dropped_in_an_outage_and_stored_by_the_next_worker`.

**Cost.** The inherited stores are [compared](K14_late_store_replaces_synced_write.md) before they are written.
