# Dirty pages made an invalidation outlast the lease

**Found by** an independent tester (a model).

**Symptom.** With 96 MiB of unsynced stores, a mapping showed old bytes for up to 24 s after another mount's write had returned.

**Cause.** `fuse_launder_folio` sends one request for each dirty page and waits for it, and each was a replicated write. Later recalls queued behind
hundreds of blocked threads.

**Fix.** Once the lease has ended, the mount answers each page at once, keeps it in the shared memory, and stores such pages in batches. Reads,
changes, syncs, unlocks, releases and recalls wait for the pages in their range. A long range is divided among up to eight threads. So dropping pages
no longer depends on the cluster.

A write-back that is already running when the lease ends gets the same treatment after 50 ms, because its pages stay readable until its reply.
Until then, a write-back in bulk precedes the invalidation. Deferring the pages of every long invalidation [was wrong](unmount_loses_deferred_pages.md).

**Test.** `mappings::dirty_pages_are_dropped_in_an_outage_and_stored_by_the_next_worker`.

**Cost.** A second copy of each such page until it is stored. `munmap` alone does not wait for those pages; `msync`, `fsync` and `close` do.
