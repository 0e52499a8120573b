# During a restripe, one bad block still voided the rebuilt copies

**Found by.** A reviewer (a model).

**How it showed.** With the faults of [the first case](one_bad_block_voids_rebuilt_copy.md) during a paused restripe, the read of
the bad block hung, and later all unfilled bytes gave `EIO`.

**Cause.** Reads and maps of frozen objects ignored damaged versions, and got no replica at all once no complete one was left.

**Fix.** They count damaged versions as stored, and ask the remaining replicas.

**Test.** `a_rebuilt_frozen_copy_supplies_all_but_the_corrupt_bytes_of_its_source`.

**Cost.** None.
