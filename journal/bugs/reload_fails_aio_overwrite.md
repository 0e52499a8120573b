# A reload failed an AIO overwrite with `EAGAIN`

**Found by** an independent tester (a model).

**Symptom.** After one `RWF_APPEND`, 9 of 35 reloads failed an overwrite at offset 0.

**Cause.** A new worker's size is unknown, and has 0 as its lower bound. Each widening copied that bound into the append offsets, so the overwrite seemed to be an append at an old size.

**Fix.** An unknown size adds only the new value to the offsets, and a raise lowers no bound.

**Test.** `overwrite_in_a_new_worker_adds_no_append_offset_below_the_size`. The reproducer failed in 0 of 25 reloads.
