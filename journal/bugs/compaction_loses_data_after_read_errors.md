# Compaction made transient read errors permanent

**Found by.** An independent tester (a model).

**How it showed.** Two disks failed their reads for 8 s while they compacted. Half of an untouched file gave `EIO` for good.

**Cause.** The segment reader substitutes zeros for what it cannot read. Compaction copied them as corrupt blocks, and freed the segment.

**Fix.** Compaction leaves a segment at its first failed read, and tries it again after 60 s. The failure is reported as damage, so a repair
usually replaces those bytes first. A segment with an unreadable page is not recycled.

A start had the same mistake: it dropped the last batch as torn if its data was unreadable and the watermark was lost. It now keeps it.

**Tests.** `compaction_keeps_a_segment_whose_reads_fail` and `a_start_does_not_take_an_unreadable_batch_for_a_torn_one`.

**Cost.** The garbage of such a segment stays until its unreadable bytes are repaired or deleted.
