# A failed `touch` made a damaged file's intact stripes unreadable

**Found by.** An independent tester (a model).

**Symptom.** A closed file had lost all copies of one object. After a `touch` got `EIO`, so did each `stat` and `open`. 0.3.0 does the same.
If the disks return, the failed `touch` or truncate takes effect.

**Cause.** `start_barrier` begins a seal before the call fails, and that seal needs the lost object.

**Open.** No fix was built. The leader could refuse such a change before its commit.

**Test.** The expected-failure test `failed_touch_blocks_intact_stripes`.
