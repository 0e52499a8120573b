# A mount's own write made it discard a store

**Found by** an independent tester (a model). 0.5.0 has it too.

**Symptom.** One process stored 2,000 bytes while another of the same mount wrote eight of them. After a reload, or a cut of another mount, `msync` gave `EIO` and all were discarded.

**Cause.** The page was filled again before the write's commit. A late write-back then took that write for another client's.

**Fix.** [No writable page exists](../running-overwrites.md) while a write of its mount commits. The finder's script then passed its eight cuts. A mount's own punch or copy is not covered.

**Test.** `mappings::store_of_the_old_value_is_kept_after_another_mount_has_read_a_local_write` fails if such a page exists.
