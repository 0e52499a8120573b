# `msync` skipped the recall after a replacement of the worker

**Found by** an independent tester (a model).

**Symptom.** `msync` returned while another mount still had the old bytes.

**Cause.** A write-back is answered before its recall, and the queue of recalls was only in the worker's heap.

**Fix.** A record covers the write-backs since the last sync, and the next worker recalls that range again.

**Test.** `mappings::sync_waits_for_the_recall_of_a_predecessors_write_back`.

**Cost.** Other mounts may drop that range twice.
