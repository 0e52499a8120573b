# Intact bytes of a damaged object gave `EIO` at each new generation

**Found by.** A reviewer (a model).

**How it showed.** After the loss of all complete copies, 20 `utime` calls caused 20 errors in reads and writes of the surviving bytes.

**Cause.** After a refusal of its generation, the client fetched the new layout, saw the object marked as lost, and failed without
trying it.

**Fix.** It tries the new generation first.

**Test.** `a_rebuilt_copy_serves_all_but_the_corrupt_bytes_of_its_source`.

**Cost.** None.
