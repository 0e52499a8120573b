# Two regressions of the fixes for mappings

**Found by** an independent tester (a model), in a review. Only their reproducers test them.

| Reproducer | Symptom | Cause | Fix and cost |
|---|---|---|---|
| `mapping_delays_asynchronous_reads` | With any writable mapping on the mount, each `io_uring` read of a polling thread took 1 s. | The search for a mapped buffer waited for the thread to sleep. | Only a process with a shared mapping is inspected, and only until its thread has run for 10 ms. |
| `sparse_msync_hangs` | `msync` of 12,288 scattered pages took over 80 s. | The longer background queue no longer bounded the running write-backs. | Each file runs at most 64. |
