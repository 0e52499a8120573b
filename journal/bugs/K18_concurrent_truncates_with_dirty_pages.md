# Two truncates with dirty pages waited for each other

**Found by** the project's own review.

**Symptom.** From the source: two mounts that truncate a file while both have unsynced stores wait until the leases expire.

**Cause.** The kernel sends no write-back during a truncate (`fuse_set_nowrite` in `fuse_do_setattr`), so neither mount can finish the other's recall.

**Fix.** The mount writes its stores back when it answers the capability probe that precedes a size change. A store between that and the truncate can
still cause the wait of 3.5 s.

Such a store also blocked the invalidation after a lost lease, so the later pages of the file stayed for as long as the truncate waited in an outage.
An independent tester (a model) found that too, as `truncate_keeps_stale_mapping_on_cut_mount`.
The worker now drops the pages around it [as the cleaner does](K5_stopped_mount_shows_old_bytes.md), with the same limits.

**What remains.** That wait, which is below the limit of 5 s. A store to a cached page sends no request (`fuse_page_mkwrite` in fs/fuse/file.c), so the mount cannot
delay it.

**Test.** `mappings::truncate_starts_without_dirty_pages`, `blocked_pages::lost_lease_drops_the_pages_after_dirty_ones_during_a_truncate`.

**Cost.** A truncate of a mapped file takes as long as an `msync` more.
