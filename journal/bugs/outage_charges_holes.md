# A seal in an outage charged a sparse file's holes

**Found by.** An independent tester (a model).

**How it showed.** Both servers of a file of 1 TiB with 8 KiB of data stopped, one after the other, and the file was closed. After their return, `st_blocks` and the quota still counted 1 TiB, so its owner got `EDQUOT`. Version 0.3.0 has it too.

**Cause.** An incomplete primary cannot count its data, so the seal records the file's size. Nothing sealed the file again.

**Fix.** The reconciler seals such a file again once all of its primaries are complete and its write sets are available, and recalls its read leases. The record does not tell an estimate from a file without holes, so any of those that had an incomplete primary is sealed again.

**Test.** `holes_are_not_counted_once_an_incomplete_primary_has_caught_up`, which failed without the fix. The tester's script passed on a test build.

**Cost.** One more seal of those files.

**Limit.** The size is still charged while no complete copy is up. A file whose primary caught up under an earlier version keeps that figure until its next write or `touch`.
