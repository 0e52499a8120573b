# An unmount lost deferred pages

**Found by** an independent tester (a model), in a review of [deferred write-backs](bug-dirty_mapping_misses_remote_write.md).

**Symptom.** After `close`, stores, SIGHUP, `munmap` and `umount`, 8,163 of 8,192 pages were lost. Deferred pages also replaced a time that `futimens` had set.

**Cause.** The kernel takes deferred pages for stored, and the worker exited with its connection.

**Fix.** The worker stores them before it exits, and a stopping supervisor waits for as long as the worker has a heartbeat. A change of the
modification time waits for them too. `umount` and `syncfs` can still return first, because the kernel sends this mount no request for them.

**Test.** `mappings::unmount_loses_no_deferred_page`.

**Cost.** In an outage, the processes of a hard mount with deferred pages end only when it is over, or by SIGKILL.
