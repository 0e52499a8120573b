# An unreadable sector past the end of the log kept the target closed

**Found by** an independent tester (a model).

**Symptom.** Each start failed with `EIO`, and `status` advised to replace the disk, although the sector held no data.

**Cause.** Recovery returned any error from reading the position of the next header. The same held for the watermark, and for each block of the flash journal.

**Fix.** If the disk passes its probe, an unreadable page counts as a corrupt one. The watermark, later headers and the counters on flash still refuse a start that would lose a
flushed batch. An unreadable watermark is replaced.

**Test.** `an_unreadable_sector_past_the_end_of_the_log_or_in_the_watermark_does_not_keep_the_target_from_opening`, `an_unreadable_header_of_a_flushed_batch_keeps_the_target_from_opening`
and `an_unreadable_sector_of_the_journal_refuses_the_start_only_if_the_disk_lacks_its_record`.

**Cost.** After a power loss, an unreadable header in the last two flushes looks like a torn write, as a corrupt one already did.
