# Reads hung after all copies of a frozen object were lost

**Found by.** An independent tester (a model).

**How it showed.** During a restripe, reads of bytes that were not yet copied waited for ever.

**Cause.** The backing listed no source, which counted as a source that is unavailable for now.

**Fix.** A backing without any replica that is or can become complete fails with `BackingLost`, so those reads give `EIO`.

**Tests.** `the_unfilled_bytes_of_a_lost_frozen_object_give_an_error`.

**Cost.** None.
