# Transient read errors failed a target whose files were not cached

**Found by.** An independent tester (a model).

**How it showed.** After 3 s of read errors on the disks of both copies, reads hung until the servers restarted. No data was lost.

**Cause.** Only reads of segments probed the disk. An error in a read of the index is final for redb, and so for the target. The
watermark and the header of the index are written in parts of a page, so the kernel reads that page first, and the write fails too.

**Fix.** Reads and writes of these two files are repeated while the disk also fails the probe. The target counts as stalled meanwhile.
A failed flush, or a failed write of any other file, still fails it, so a dead disk is rebuilt at once.

**Test.** `the_index_and_the_watermark_wait_for_a_disk_that_fails_all_reads`.

**Cost.** A bad sector in the index fails its target 0.1 s later.

**Tried.** Repeating only the reads of the index. The targets still failed.
