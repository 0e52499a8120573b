# A flapping link gives `SIGBUS` if a reader is killed in an outage

**Found by.** An independent tester (a model).

**How it showed.** Processes stored to the ends of files that another mount extended. In each outage, another reader was killed while its
page fault waited. In 3 of 4 runs of up to 14 outages, 1 to 7 of 12 processes got `SIGBUS`, and the mount logged "a refresh has outlasted
its lease".

**Cause.** `fetch_last_page` used the handle of only the latest page read. Once that was released, a refresh had no last page, although
another handle's read waited for it.

**Fix.** The release of a handle leaves another one that has read pages.

**Test.** `blocked_pages::reads_that_block_a_refresh_end_after_a_later_reader_is_killed`.

**Cost.** None.
