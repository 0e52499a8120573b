# A lost object stayed damaged after every byte was overwritten

**Found by.** An independent tester (a model).

**How it showed.** After the loss of both complete copies, a file was restored in place. It was readable, but `SEEK_DATA` gave `EIO`
and `wait` did not end.

**Cause.** Only a truncate to 0 made a replica independent of the versions that it lacked.

**Fix.** After a pass that finds nothing to copy, the replica checks its index. If each byte of its stripe is from a write, punch or
truncate after the last missing version, it counts all earlier versions as stored.

**Test.** `an_object_is_complete_once_all_of_its_lost_bytes_are_overwritten`.

**Cost.** One scan of the index up to the first old byte, after each such pass.

**Review.** An object whose last append had crossed a stripe unit stayed damaged (`appended_lost_object_stays_damaged`), because it could not
tell whether that overflow was copied. The controller now passes the file's size, which proves it once the file is sealed. The test is
`the_copied_overflow_of_an_append_does_not_keep_an_overwritten_object_damaged`.
