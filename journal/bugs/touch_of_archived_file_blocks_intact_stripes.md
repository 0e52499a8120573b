# A `touch` of an archived file in an outage blocked its reachable stripes

**Found by.** An independent tester (a model).

**Symptom.** Both servers of one object were down. After a `touch` had waited and been killed, reads of the other objects waited too.

**Cause.** The [check before a barrier](failed_touch_blocks_intact_stripes.md) skipped time changes of files with a clean archive copy. Their barrier
ends without lost objects, but not without unreachable ones.

**Fix.** The check skips only the lost objects.

**Test.** `a_time_change_in_an_outage_leaves_the_other_objects_of_an_archived_file_readable`.

**Cost.** None.
