# A reload during an outage made a mapping fault after another mount's write

**Found by.** An independent tester (a model), with the script of `reload_in_outage_loses_store`.

**Symptom.** A mount was reloaded and cut off. Another mount's first write to an empty file returned meanwhile, and a load from that page then raised `SIGBUS`: in 6 of 6 runs on overloaded CPUs.
With a reload every 1.6 s and 30 ms of delay, 11 processes got it in three runs.

**Cause.** A new worker inflated the size only of files that waited in its queue. The others kept their size while their updates waited for the cluster, past the end of the inherited lease.

**Fix.** The inherited lease ends like any other: at its deadline, unless the kernel has its size from a new one. The shared memory passes that deadline through further workers.
So the size is inflated when the same outage without a reload would inflate it, by the mount's earliest deadline.

**Tried and not kept.** An inflation after 1 s of any slow update also hit files whose lease was valid.

**Test.** `lost_lease::inherited_lease_ends_like_any_other_if_the_new_worker_reaches_no_server`.
