# A brief use of one metadata follower's disk deleted most of the trash

**Found by.** An independent tester (a model), in the first version of [the disk's limit](removed_attributes_fill_metadata_disks.md).

**Symptom.** Another program left 48 MiB free on one follower's disk for 3 s. The leader evicted 23,000 of 40,000 empty files, which freed nothing.

**Cause.** One sample of the free space lowered the limit at once. Each file was also charged 2 KiB, eight times what a replica stores for an empty one.

**Fix.** For an hour, a lower limit only keeps the trash within 32 MiB of its earlier size, which still stops a user who fills the disk. An entry is 512 bytes.

**Tests.** `a_lower_limit_stops_the_growth_at_once_and_shrinks_the_trash_after_the_delay`, and `removed_attributes_leave_the_trash_before_they_fill_the_metadata_disk`.

**Cost.** If live metadata fills a disk, the trash yields its space an hour late. Each new leader permits 32 MiB more, and begins the hour again.
