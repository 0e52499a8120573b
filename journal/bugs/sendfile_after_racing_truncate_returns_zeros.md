# `sendfile` returns zeros past the end after an extension has raced with a truncate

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

**Fix.** A short read that ends before a size which the file has had proves a truncate. It marks the kernel's size as unknown, as a lost lease does, and every step of an
update already gives way to that state. An extension drops the last page after it is recorded. Where the read cannot wait, `sendfile` gets `EINVAL`, which is now `EINTR`.

The first version was still wrong in 2 to 4 of 320 rounds beside a second `sendfile` thread, on overloaded CPUs. These were closed one after another:

| Gap | Found by |
|---|---|
| The extension did not wait for its invalidation while the size was unknown | Reading |
| A reply within the known size can undo a refresh too, and was not recorded | Reading |
| A detached raise could run after the next refresh | Reading |
| The test kernel seems to wait for the old last page before a write raises the size. The refresh overtook that reply after 0.1 s, and released the read. | A trace |
| That reply was applied during the read's fetch, so neither check saw it | Reading |

With the first three, 1 of 1,280 rounds was wrong, with four 1 of 3,840, and with all five none of 9,600. The reproducer had no difference in 390 rounds.

**A sixth gap.** On three overloaded CPUs the test still failed in 6 of 12 runs. A trace showed a call of the refresh whose result arrived after the overtaken write had raised the
size, but which had read the size before. The refresh ended on it, and the kernel kept the larger size. The first guess, that the refresh itself had raised the size to the write's end, was wrong.
A refresh now discards the calls that were running when an overtaken reply or step was recorded (`refresh_discards_a_status_from_before_an_overtaken_extension`). Then 21 of 21 runs passed.

**Stalls.** With loops of appends, `fallocate`, stores and `sendfile` beside remote truncates, calls then took up to 7.4 s, against 1.8 s for a release build of 0.4.0. Each read
of the last page waited its own 0.5 s for a `fallocate` that waited for that page. Such reads now end as soon as a refresh has overtaken the extension, and the longest call took 2.1 s in two runs.

**What remains (open).** While an append and the truncate are both running, 9 of about 2,900 copies still had zeros, against 2,649 of about 11,000 on 0.4.0 (`sendfile_beside_appends_and_truncates_returns_zeros`).
A trace showed that `prepare_write_reply` raised the size before the last page was dropped. Dropping it first did not end the zeros. By the source, a parked read is also
answered once the kernel's size is within the file, although a raise may be on its way.

**Failed attempts for the rest.** A trace of 30 wrong copies showed two orders. A stored write's notification raised the size, although a refresh to the truncated size ran meanwhile. Or the kernel kept the size of a write's reply after such a refresh.
The mount then answered a short read. Each row sums runs of that case, three or four at once on three CPUs:

| Build | Copies with zeros | Without the change, in the same runs |
|---|--:|--:|
| The notification has the true end of a misplaced append | 47 in 2 runs | 26 |
| After a shrink, a short read fails while a write begins after its end, or a reply is unapplied | 24 in 2 runs | 26 |
| It fails if a stored write or an unapplied reply ends after it | 43 of 21,855 | 46 of 19,108 |
| It fails if `statx` shows a larger size in the kernel | 37 of 21,598 | 46 of 19,108 |
| The last two together | 12 of 19,721, in 2 of 5 runs | 46 of 19,108 |

None ends the zeros, and the best adds a call on the mount itself to each such read, so none was kept. `filemap_splice_read` reads the size after it has the page, without a lock or a request.
So no check before the reply covers a raise in between, as for [a preempted call](K6_sendfile_zeros_in_last_page.md), whose note names the kernel's own fix.

[Evidence for each reply](../unapplied-replies.md) did not end them either: one run had 14 such copies. It delays the truncate's return, but these copies run before that.

By the source, if a page fault has filled the last page during such a cycle, a `sendfile` before the next refresh can copy its zeros.

**Test.** `page_reads::sendfile_returns_no_zeros_after_a_truncate_has_overtaken_an_extension`, `page_reads::sendfile_returns_no_zeros_during_a_remote_truncate`.
