# `sendfile` returned zeros past the end just after an outage

**Found by.** An independent tester (a model).

**How it showed.** A mount with an `O_APPEND` descriptor was cut off for 5 s, and another truncated the file from 6,000 to 100 bytes. After the link's return and an append of 50 bytes,
`sendfile` copied 6,050 bytes, of which 5,900 were zeros. That happened to 7, 9 and 14 of 16 files in three runs.

**Probable cause (from the source).** The kernel keeps the old size through the outage. `record_stored_write` delays an append's reply for the update only if the file ends later than the kernel expects,
and a short page read waits only for a size that is inflated, unknown or deferred.

**Fix.** A short page read waits for the first update after a lost lease. That alone left 15 of 16 files wrong, because the append's reply raises the
size again. So it also waits after an append that ended before the kernel's offset, and [after any extension beside a recall](bug-sendfile_after_racing_truncate_returns_zeros.md).
The reproducer then passed three times.

**Test.** `state::tests::short_page_reads_wait_for_the_update_after_a_lost_lease`.

**Cost.** Such a read waits for one update, and fetches its pages twice.
