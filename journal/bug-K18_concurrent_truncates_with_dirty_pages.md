# Two truncates with dirty pages waited for each other

**Found by** the project's own review.

**Symptom.** From the source: two mounts that truncate a file while both have unsynced stores wait until the leases expire.

**Cause.** The kernel sends no write-back during a truncate (`fuse_set_nowrite` in `fuse_do_setattr`), so neither mount can finish the other's recall.

**Fix.** The mount writes its stores back when it answers the capability probe that precedes a size change. A store between that and the truncate can
still cause the wait of 3.5 s.

**Test.** `mappings::truncate_starts_without_dirty_pages`.

**Cost.** A truncate of a mapped file takes as long as an `msync` more.
