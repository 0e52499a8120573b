# `moved_restriped_file_reports_too_many_blocks`

**Found by.** Seed 1071 of the simulator.

**How it showed.** Long after its fill, a file with 327,680 bytes of data reported 352,256.

**Cause.** Each replica counts its bytes past the end of the backing. A copy that imports extents before it knows that end counts all of them,
and never subtracts them.

**Fix.** The count is limited to the stored bytes, so it has no effect on a file without a backing. During a fill it can still be too high.

**Test.** `a_restriped_file_that_was_moved_and_punched_reports_only_its_data`

**Cost.** None.
