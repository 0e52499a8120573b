# `sendfile` returns zeros past the end after an extension has raced with a truncate (open)

**Found by.** An independent tester (a model).

**How it showed.** One mount's `fallocate` and another's truncate had both returned. `sendfile` then copied 7,000 bytes of a file of 5,200, in
11 of 809 rounds; 0.3.0 did so in 11 of 274. Appends and `copy_file_range` have the same effect. A delay of 50 ms avoided it.
Directly after a partition it showed in 33 of 500 files, and in 9 of 500 on a build from before
[the fix of lost stores](bug-chmod_in_outage_loses_synced_stores.md), in one run each on loaded CPUs.

**Cause.** By the source, the kernel raises its size to the reply's end after the truncate's recall was acknowledged. `record_extension` does
not mark the size as too large, so a short page read is answered before the next update.

**Failed attempt.** 94ea3009 made short page reads wait for the next update after such an extension, and the reproducer had no difference in 4,057 rounds.
It [caused a deadlock](bug-appends_hang_beside_page_reads_and_truncates.md), [missed cached pages](bug-cached_page_after_racing_truncate_returns_zeros.md), and is reverted.
A second attempt must let `Growth::run_raise` continue beside those reads.

**Test.** The expected-failure test `sendfile_after_racing_truncate_returns_zeros`.
