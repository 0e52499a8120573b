# `sendfile` returns zeros past the end after an extension has raced with a truncate (open)

**Found by.** An independent tester (a model).

**How it showed.** One mount's `fallocate` and another's truncate had both returned. `sendfile` then copied 7,000 bytes of a file of 5,200, in
11 of 809 rounds; 0.3.0 did so in 11 of 274. Appends and `copy_file_range` have the same effect. A delay of 50 ms avoided it.
Directly after a partition it showed in 33 of 500 files, and in 9 of 500 on a build from before
[the fix of lost stores](chmod_in_outage_loses_synced_stores.md), in one run each on loaded CPUs.

**Cause.** By the source, the kernel raises its size to the reply's end after the truncate's recall was acknowledged. `record_extension` does
not mark the size as too large, so a short page read is answered before the next update.

**Failed attempt.** 94ea3009 made short page reads wait for the next update after such an extension, and the reproducer had no difference in 4,057 rounds.
It [caused a deadlock](appends_hang_beside_page_reads_and_truncates.md), [missed cached pages](cached_page_after_racing_truncate_returns_zeros.md), and is reverted.

**Second failed attempt.** Short reads waited only after a truncate's recall, a lost lease or an overtaken reply, and for at most 2 s plus the time of their queries.
`Growth::run_raise` continued beside them after 100 ms, and the cached last page was dropped before the reply. The reproducer had no difference in 627 rounds, and no call hung in seven stress runs.
But an independent tester (a model) ran appends and `sendfile` beside another mount's truncates, and 7 of 13 files stalled for about 3 s, against 0 of 5 without the change.
With `fallocate` too, calls took up to 6.8 s instead of 2.6 s. Five or six clusters shared four CPUs. Another run took 9.3 s, and 37 of 4,109 rounds were still wrong under load,
so the change was not merged. Probably `begin_growth` and `complete_change` wait for the parked read's page.

**During a truncate.** With loops of appends and `sendfile` on one mount and of a shrinking `ftruncate` on another, 2,524 of 6,611 copies had zeros that the file never had.
With the second attempt, 632 of 3,159 did. Each ran once, without a control on a local file system. By the source, a short read that precedes the recall's update
is answered at the old size, because `record_end_of_file` does not mark that size as too large. The kernel can also zero a page that is already in the pipe.

**Test.** The expected-failure test `sendfile_after_racing_truncate_returns_zeros`.
