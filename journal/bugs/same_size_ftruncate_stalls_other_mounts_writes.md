# Truncates to the same size waited for each other

**Found by** an independent tester (a model).

**Symptom.** Two mounts stored to one mapped file and called `ftruncate` with its size. They and a third mount's writes stalled for 3.3 s, about every 4 s.

**Cause.** Each call waited for the recalls of its earlier write-backs, which the other kernel cannot answer during its truncate.

**Fix.** The call waits only for the publication of its size, which bypasses the queued recalls. The slowest write then took 36 ms.

**Test.** `a_truncate_to_the_same_size_waits_for_no_recall_of_a_write_back`.
