# A second hung disk got no failover

**Found by.** An independent tester (a model).

**How it showed.** While one hung disk was still attached, writes waited for another for as long as it hung.

**Cause.** Both detectors ignore a stall that too many targets share, and kept counting a disk that was already out of use.

**Fix.** Such a disk no longer counts. Disks that stall together are failed over after another 1.5 s, if at least half of the disks work.

**Tests.** `a_disk_that_is_out_of_use_does_not_hide_the_next_stall` and
`disks_that_stay_stalled_together_are_unavailable_unless_most_disks_are`.

**Cost.** An overload in which calls of up to half of the disks take over 4 s now causes their failover.
