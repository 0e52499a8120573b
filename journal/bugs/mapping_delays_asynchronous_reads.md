# Regressions of the fixes for mappings

**Found by** an independent tester (a model), in a review. The first has the test `mappings::mapping_does_not_delay_the_reads_of_a_polling_thread`,
and the others `page_leases::concurrent_late_write_backs_do_not_evict_each_others_watches`.

| Reproducer | Symptom | Cause | Fix and cost |
|---|---|---|---|
| `mapping_delays_asynchronous_reads` | With any writable mapping on the mount, each `io_uring` read of a polling thread took 1 s. | The search for a mapped buffer waited for the thread to sleep. | Only a process with a shared mapping is inspected, and only until its thread has run for 10 ms. |
| `sparse_msync_hangs` | `msync` of 12,288 scattered pages took over 80 s. | The longer background queue no longer bounded the running write-backs. | Each file runs at most 64. That alone did not end the hang; see the next row. |
| `msync_hangs_after_reload` | `msync` of 4,096 pages after SIGHUP never returned. | Each run of a late write-back took a watch, and a primary kept only 64, so all conflicted. | Late runs are merged, a client has at most 16 watches on a file, and a primary keeps 1,024. |
