# A reload during a link outage loses synced stores

**Found by** an independent tester (a model). 0.5.0 lost 6 of 553 stores. [A fix](reload_beside_fallocate_loses_store.md) had ended the losses, and they returned with [one coordinator for each mount](../idle-leases.md).

**Symptom.** A mount got SIGHUP and was cut off for 3.8 s, while another extended 32 files. Stores to the last byte of returned writes were lost despite `msync` in 4 of 4 runs, and in 19 of the 207 rounds of three of them.
Most of those mappings also had zeros for the write, and the fourth run also gave `SIGBUS`. The build before that change lost 0 of 3,685, and the outage without a reload 0 of 1,546.

**Cause.** That change raised the timeout of a new worker's updates from 1 to 5 s. The drop of the predecessor's pages waited for it, and so came after the end of their lease.

**Fix.** A new worker drops those pages without waiting for the update. The script then lost no store in 7 runs. [`SIGBUS` remains](reload_in_outage_faults_mapping.md).

**Test.** Only the tester's script, which is in the history as the expected failure `reload_in_outage_loses_store`.
