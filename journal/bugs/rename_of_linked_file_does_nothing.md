# `rename` of a file with a second link returned 0 without effect

**Found by.** An independent tester (a model), in a review of the fix for [concurrent renames](racing_renames_both_succeed.md).

**How it showed.** Two mounts took a lock with `rename("free", "held")`, and one was paused for 5 ms at a time. 29 of 1,471 releases then got `ENOENT`. After the fix, none of 2,570 did.

**Cause.** The mount took the two names for hard links if the source still had the file. Another mount had renamed it there and back between the lookups.

**First fix.** The mount looked both names up again, and required the same file with the same stored change time. But a rename keeps a change time that is up to 2 s ahead of its own,
as it is when the clock catches up after a step back. The check then still took the two names for hard links.

**Fix.** The new request `CompareEntries` reads both names at one moment on the leader. The first fix remains for a leader of 0.5.0.

Letting each change advance the time by 1 ns was not built. It would need the finalization, and a later change time of the file's data would still hide the inode's.

**Test.** `concurrent_names::renames_that_keep_the_change_time_make_no_hard_links` failed with the first fix. `names_between_which_a_linked_file_alternates_are_no_hard_links` failed in a build that
ignored the change times. A mount test without pauses passed without any fix, and was not kept.

**Cost.** One new request. A `rename` between two links of one file needs the leader, also if both names are cached.
