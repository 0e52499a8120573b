# A reload during a link outage loses synced stores

**Found by** an independent tester (a model). 0.5.0 lost 6 of 553 stores. [A fix](reload_beside_fallocate_loses_store.md) had ended the losses, and they returned, probably with [one coordinator for each mount](../idle-leases.md).

**Symptom.** A mount got SIGHUP and was cut off for 3.8 s, while another extended 32 files. Stores to the last byte of returned writes were lost despite `msync` in 4 of 4 runs, and in 19 of the 207 rounds of three of them.
Most of those mappings also had zeros for the write, and the fourth run also gave `SIGBUS`. The build before that change lost 0 of 3,685, and the outage without a reload 0 of 1,546.

**Cause.** It is unknown. The symptoms fit a kernel size that lacks the extension. In one log, the new worker starts during the outage, so it has no list of coordinators.

**Fix.** None yet.

**Test.** The expected failure `reload_in_outage_loses_store`.
