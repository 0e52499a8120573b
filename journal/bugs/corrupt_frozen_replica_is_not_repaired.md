# A read during a restripe started no repair of a corrupt frozen replica

**Found by.** A model, in the source.

**How it showed.** In a test, a read of unfilled bytes met a bad block in one frozen replica, and got the other's copy. The block stayed
corrupt, and its replica was not listed as damaged.

**Cause.** The source took that fetch for another replica's repair, which must not start a repair in return.

**Fix.** Every fetch that meets a bad block lists its replica as damaged. The background repair then checks all of it once, and its
retries back off, so two corrupt copies do not call each other in a loop.

**Test.** `a_read_during_a_fill_repairs_a_corrupt_frozen_copy`.

**Cost.** One read of that replica.
