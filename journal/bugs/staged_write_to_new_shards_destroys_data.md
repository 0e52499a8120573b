# A staged write to new shards destroyed acknowledged bytes

**Found by.** An independent tester (a model), on real processes. No release had it.

**Symptom.** A mount was killed or paused during an overwrite, before a migration or a new file had created its shards. Those bytes then gave `EIO` for good, although no disk was lost.

**Cause.** The primary decided the write without its client, took the missing shards for lost disks, and committed a reference without fragments.

**Fix.** [Staged writes](../staged-writes.md) are reverted, so a reference again follows its durable fragments.

**Test.** `a_reference_that_precedes_its_fragments_is_found_when_the_write_returns` checks that the simulator enforces that order. The tester's reproducer was not run after the revert.

**Cost.** Eight writers on modelled disks get 131 MiB/s instead of 180.
