# A store was lost after another mount had read a running write

**Found by** an independent tester (a model), in [the fix for a read on the same mount](store_after_read_of_running_write_is_lost.md). 0.5.0 has it too.

**Symptom.** One mount set a flag with `pwrite`. A program saw it with `pread` on a second, and cleared it through a mapping on a third. The flag stayed set despite `msync` and `fsync`,
in 107 of 563 rounds, without a fault. With the `pwrite` on the storing mount, it stayed set in 21 of 272.

**Cause.** The storing mount filled its page again between the recall before the write's commit and the commit. The store equalled the page's copy, so the write-back omitted it.

**Fix.** No writable page is filled in that time. See [the options](../running-overwrites.md). The finder's four cases then lost 0 of 1,150 rounds.

**Test.** `page_leases::running_overwrites`, and in `mappings` the two tests that start with `store_of_the_old_value_is_kept`.

**Cost.** One more confirmed request for each fill of a writable page, unless the lease is at the leader: on busy CPUs, the median fault took 0.52, 0.51 and 0.49 ms, against 0.27, 0.31 and 0.46 ms.
Such a fill waits for the running writes in its range, and for 3.5 s after a writer's death.

## Open

A write-back, an append and a truncate have no recall before their commit, and a mount's own punch or copy blocks no fill. With a store and `msync` in place of the `pwrite`, the flag stayed set in 51 of 221 rounds.
A server of 0.5.0 lists no overwrites. The window also remains for a write that takes over 3.5 s, within 3.5 s of a new object, and if a recall is blocked for 100 ms.

**Test.** The expected failure `store_after_read_of_running_write_back_is_lost`.
