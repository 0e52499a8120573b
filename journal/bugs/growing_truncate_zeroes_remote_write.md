# An extending truncate zeroed another mount's writes

**Found by** an independent tester (a model).

**Symptom.** One mount extended a file with `ftruncate` while it stored to its last page. Another mount wrote below the new size, and 6 of its 1,551 records became zeros.

**Cause.** The page and its copy were filled with those records while the kernel still had the old size. The kernel zeroed the page after that size, raised the size,
and sent the zeros, which differed from the copy. Every other growth drops the page first, but during a truncate the kernel sends no write-back.

**Fix.** From the reply until the truncate has returned, zeros after the old size in that page do not count as stores. The kernel writes back and drops all pages within that time.
A read that would fill such bytes first waits up to 0.1 s for the inode lock, so that a store of zeros after the return counts.

Filling those bytes with zeros was rejected: a mapping would then miss writes that have returned.

**Preempted truncates.** A reviewer still lost 5% of the records with the truncating process at nice 19 on a busy CPU (`preempted_truncate_zeroes_remote_write`), and 3 of 13,000 at normal priority on a loaded
machine. Steps of 1,088 bytes under `SCHED_IDLE` lost 7 of 101.

In a trace, the kernel had the new size, a read filled the page with the record, and a write-back 0.3 s later had zeros there. So the truncate apparently zeroes the old last
page after it has set the size, which was not checked against the source of Linux 7.3. By then an update has overtaken the reply and replaced the known old size.

**Failed attempt.** Restoring only the bytes that were after the kernel's size when their page was filled still lost 3 of 115 records, since that fill can follow the new size.

**Second fix.** The mount queries the kernel's size before the reply, and keeps it until the truncate has returned (`extending_truncate_keeps_its_old_size_until_it_has_returned`).
The reviewer's script lost 12 of 370 records before and 0 of 345 after; under `SCHED_IDLE`, 8 of 138 and 0 of 136.

**Ignored stores of zeros.** If a program stored zeros over another mount's write in that part of the page before the truncate had returned, its write-back was the same
as one with the kernel's zeros. A stress run of 1,511 rounds did not show it. A real-time thread that occupies the truncate's CPU from before the reply did: 4 of 6 stores were lost.
With the file open on both mounts from the start it was only 4 of 35, presumably because a recall then raises the kernel's size before the reply.

**Third fix.** The mount raises the kernel's size before the reply, so the truncate zeroes nothing, and later zeros are stores: 0 of 6 were lost. The kernel then drops no page either.
So the mount drops the old last page itself, and acknowledges no new size until then. No read fills a page during the raise.

A write-back that began before the raise is already zeroed after the old size. If the page's copy has bytes there, they replace zeros until the page is filled again.
They belong to a write that still waits for the page's invalidation, so a store of zeros there is concurrent with it.

The first fix stays for the other replies that force a size, and for a mount that cannot query the kernel's size. [A backing inode](../backing-inode.md) removes the cause, but was not kept.
Later, [a persistent record of those bytes](worker_crash_in_truncate_zeroes_remote_write.md) replaced the first two fixes and their unit test.

**Test.** `held_truncates::store_of_zero_during_an_extending_truncate_replaces_a_remote_write`, `write_backs::extending_truncates_keep_remote_writes_to_a_dirty_last_page`, `write_backs::store_of_zero_after_an_extending_truncate_replaces_a_remote_write`.

**Cost.** A truncate that extends a partial page takes two calls of the mount on itself, a notification and an invalidation.
