# `repeated_restore_takes_lost_disks_for_rebuilt`

**Found by.** An independent tester (a model).

**How it showed.** Two servers each lost a disk with the metadata. The restore listed a file as `outdated`. Its repetition exited with 0, and
gave the file its old content under its own name. This was a regression of [an unreleased fix](restore_counts_rebuilt_disks_as_lost.md).

**Cause.** The first restore dropped the references to the absent disks, so its cluster marked them as rebuilt.

**Fix.** A target whose disk ID a restore has cleared is never marked.

**Test.** `disks_that_an_earlier_restore_has_lacked_stay_lost`

**Cost.** After one restore without a rebuilt disk, a later restore counts that server as lost if `--lost` names it. It may then list
intact files as `outdated`.
