# A target was formatted on the disk below its mount point

**Found by.** An independent tester (a model).

**How it showed.** A stray file in the mount point made one start fail. After its deletion, the next start formatted the
directory.

**Cause.** Any content counted as a moved target, so the first start replaced the recorded mount point.

**Fix.** Only the marker file of a target or metadata directory counts.

**Test.** `a_foreign_file_does_not_make_a_disk_count_as_mounted`.

**Cost.** None.
