# A store is lost after a third mount has read a running write

**Found by** an independent tester (a model), in [the fix for a read on the same mount](store_after_read_of_running_write_is_lost.md). 0.5.0 has it too.

**Symptom.** One mount sets a flag with `pwrite`. A program sees it with `pread` on a second, and clears it through a mapping on a third. The flag stays set despite `msync` and `fsync`,
in 50 of 268 rounds, without a fault. With `pwrite` instead of the store, it stayed set in 0 of 74.

**Cause.** By the source, only the mount that reads drops its stale page. The storing mount refills its page between the recall before the write's commit and the commit, and the reader sees the commit
before the second recall. The store equals the page's copy, so the write-back omits it.

**Fix.** None was tried. Either reads wait for the recall from writable pages, or no writable page of that range is refilled until the commit.

**Test.** The expected failure `store_after_indirect_read_is_lost`.
