# The harness gave up on stripe units with many pending writes

**Found by.** The project's audit (a model).

**Symptom.** Six units of the audit were `Inconclusive`.

**Cause.** One read that overlapped many disjoint, pending writes made the search try every subset of them.

**Fix.** A write that overlaps no other pending write is ordered only at its own end, or together with the first read that has seen it. It
commutes with every other write, so no order is lost.

**Test.** `a_read_of_many_pending_disjoint_writes_is_checked_for_atomicity` accepts a read of 31 such writes, and rejects one that sees half
of a write.

**Cost.** None.
