# `SEEK_DATA` missed an unsynced store

**Found by** an independent tester (a model).

**Symptom.** After a store into a hole, `lseek(SEEK_DATA)` on the same mount skipped the page.

**Cause.** The kernel writes nothing back before `FUSE_LSEEK`. A downgrade of a lock lacked the write-back too.

**Fix.** Both write back the stores first.

**Test.** `mappings::seek_finds_an_unsynced_store_in_a_hole`, `mappings::lock_downgrade_publishes_stores`.

**Cost.** They take as long as an `msync`.
