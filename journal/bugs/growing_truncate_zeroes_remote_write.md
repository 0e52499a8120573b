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

**What remains.** By the source, if a program stores zeros over another mount's write in that part of the page before the truncate has returned, that store is ignored.
Its write-back is the same as one with the kernel's zeros.

A stress run did not reproduce it: in 1,511 rounds beside extending truncates, half of them under `SCHED_IDLE`, a zero was stored just after the remote write, and none was lost.
[A backing inode](../backing-inode.md) removes the cause, but was not kept. Raising the size before the reply was worked out and not built: the kernel then no longer waits
for a write-back that it has already zeroed, which could erase the remote write.

By the source, a worker that replaces another during such a truncate does not know the old size. That was not reproduced.

**Test.** `write_backs::extending_truncates_keep_remote_writes_to_a_dirty_last_page`, `write_backs::store_of_zero_after_an_extending_truncate_replaces_a_remote_write`.

**Cost.** That wait, a second fetch of the page, and one call of the mount on itself for each truncate of a mapped file.
