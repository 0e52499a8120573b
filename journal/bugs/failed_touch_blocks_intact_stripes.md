# A failed `touch` made a damaged file's intact stripes unreadable

**Found by.** An independent tester (a model).

**Symptom.** A closed file had lost all copies of one object. After a `touch` got `EIO`, so did each `stat` and `open`. 0.3.0 does the same.
If the disks return, the failed `touch` or truncate takes effect.

**Cause.** `start_barrier` begins a seal before the call fails, and that seal needs the lost object.

**Fix.** The leader starts no barrier for a write, truncate or time change of a sealed file while an object is lost (`EIO`) or has no
reachable copy (the call waits). A time change of a file with a clean archive copy still succeeds, and so does a truncate to 0 that ends a
fill with a lost source. A file that is already unsealed at the loss has [its own fix](open_file_loses_intact_stripes.md).

**Test.** Seen failing without the fix: the system tests in `archive/lost_objects.rs`.

**Cost.** A truncate or time change reads the file's record once more. Such calls and first writes also wait while the leader counts
all of an object's servers as down although they answer.
