# `sendfile` returns zeros past the end just after an outage

**Found by.** An independent tester (a model).

**How it showed.** A mount with an `O_APPEND` descriptor was cut off for 5 s, and another truncated the file from 6,000 to 100 bytes. After the link's return and an append of 50 bytes,
`sendfile` copied 6,050 bytes, of which 5,900 were zeros. That happened to 7, 9 and 14 of 16 files in three runs.

**Probable cause (from the source).** The kernel keeps the old size through the outage. `record_stored_write` delays an append's reply for the update only if the file ends later than the kernel expects,
and a short page read waits only for a size that is inflated, unknown or deferred.

**Failed attempts.** With short reads waiting for the first update after a lost lease, 15 of 16 files were still wrong. Waiting after the append as well made the reproducer pass,
but [had to be reverted](sendfile_after_racing_truncate_returns_zeros.md). A bounded wait passed it too, but stalled other calls, and was not merged.

**Fix.** A lost lease [inflates the size beside an appender too](../inflated-size.md), so the short read waits for the refresh. The reproducer then had 0 of 16 wrong files.

**Test.** `lost_lease::first_asynchronous_read_of_an_appended_file_waits_for_the_lease`, and those of [the racing truncate](sendfile_after_racing_truncate_returns_zeros.md).
