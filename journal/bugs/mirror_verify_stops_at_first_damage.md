# `mirror verify` stopped at the first bad block

**Found by.** An independent tester (a model).

**How it showed.** Of two bad blocks in one copy, only the first was reported and repaired. All checks then approved the replacement of the
other copy's disk.

**Cause.** The command ended a comparison at its first finding, and a repair covered only the range that was found.

**Fix.** The command compares every copy to its end, and counts the findings of each kind. A read or copy that finds damage also starts a
check of the whole replica or shard, which counts as damaged until that has ended.

`fsck` also reports an object whose primary lacks data that no replica has. It passed such objects.

**Tests.** `verify_continues_after_a_corrupt_block`, `one_corrupt_block_starts_a_check_of_its_whole_replica` and
`fsck_reports_an_object_of_which_only_incomplete_members_remain`.

**Cost.** One read of the replica, at the priority of a repair.
