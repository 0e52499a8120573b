# One bad block in a rebuild later cost the whole object

**Found by.** An independent tester (a model).

**How it showed.** A rebuild met one bad block in its only source. When that disk was replaced too, the intact bytes before the block
gave `EIO`, although the new copy had them.

**Cause.** The new copy lacked that version, but did not know which bytes it had written. So it could serve only bytes of later
versions.

**Fix.** Once the loss is recorded, the copy stores the lost range as corrupt, and records the version as damaged. Reads, maps and
further copies treat it as stored. The replica stays incomplete and keeps asking for it. A client tries the primary of a new epoch
before it reports a lost object.

**Test.** `a_rebuilt_copy_serves_all_but_the_corrupt_bytes_of_its_source`.

**Cost.** A replica's row has one more field, and the log one more operation. The new copy's target shows `TARGET_DAMAGED` once that
range is read.

**Rejected.** Counting the copy as complete. That would delete the replica of an unmounted disk, which may return with the block. So
the object stays degraded until the bytes are overwritten.
