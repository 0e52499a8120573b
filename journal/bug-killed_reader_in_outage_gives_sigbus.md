# A flapping link gives `SIGBUS` if a reader is killed in an outage (open)

**Found by.** An independent tester (a model).

**How it showed.** Processes stored to the ends of files that another mount extended. In each outage, another reader was killed while its
page fault waited. In 3 of 4 runs of up to 14 outages, 1 to 7 of 12 processes got `SIGBUS`, and the mount logged "a refresh has outlasted
its lease".

**Cause.** By the source, `fetch_last_page` in `crates/fuse/src/kernel_inode/last_page.rs` needs `last_reader`, a weak reference to the
handle of only the latest page read. Once that handle is released, the refresh has no last page, although another handle's read waits for
it.

**Fix.** Not fixed.

**Test.** The expected-failure test `killed_reader_in_outage_gives_sigbus`.
