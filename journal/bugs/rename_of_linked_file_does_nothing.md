# `rename` of a file with a second link returned 0 without effect

**Found by.** An independent tester (a model), in a review of the fix for [concurrent renames](racing_renames_both_succeed.md).

**How it showed.** Two mounts took a lock with `rename("free", "held")`, and one was paused for 5 ms at a time. 29 of 1,471 releases then got `ENOENT`. After the fix, none of 2,570 did.

**Cause.** The mount took the two names for hard links if the source still had the file. Another mount had renamed it there and back between the lookups.

**Fix.** The mount looks both names up again, and requires the same file with the same stored change time.

**What remains.** By the source, a rename keeps a change time that is ahead of its own by about a second or less, as after a small clock step, and is then not noticed.

**Test.** `concurrent_names::names_between_which_a_linked_file_alternates_are_no_hard_links` puts one rename after each lookup of the client's check.
It failed in a build that ignored the change times. A mount test without pauses passed without the fix too, and was not kept.

**Cost.** One more lookup for a `rename` between two links of one file.
