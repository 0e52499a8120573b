# `msync` stalled after an append

**Found by** an independent tester (a model).

**Symptom.** After a 5 MB file was written with `O_APPEND`, `msync` of one changed byte in four took 7 to 16 s instead of 0.1 s.

**Cause.** A write-back merged no runs near an append's overflow, even after that was copied. It sent about 200,000 writes instead.
It did the same after four conflicts or new generations.

**Fix.** It asks the object whether the overflow's range has a hole, and merges otherwise. From the third pass on, each has eight
times as many parts, so only the runs next to a conflict or a hole are written separately.

**Test.** `page_leases::scattered_bytes_in_a_copied_overflow_take_one_write`.

**Cost.** One more query for a merged write-back within the overflow of an object's last append.
