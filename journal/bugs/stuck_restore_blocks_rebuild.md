# A restore that cannot end blocked a rebuild

**Found by.** An independent tester (a model).

**How it showed.** A pool of six domains lost a server while a restore waited for a missing archive object. The file's new writes
stayed without redundancy.

**Cause.** A group of six shards needs a repack in five domains. A repack was a fill, and a file has only one backing at a time.

**Fix.** The repack is a [recode](../recode.md), which needs no backing and runs beside the restore. Before the finalization of an
upgrade the rebuild still waits, as `status` reports.

**Rejected.** Frozen objects that are themselves backed, which the stored record cannot express. A rebuild into an occupied domain would
leave most codewords with two fragments there, which one parity does not survive.

**Test.** `a_restore_that_cannot_end_does_not_hold_up_the_rebuild_of_new_writes`.

**Cost.** None.
