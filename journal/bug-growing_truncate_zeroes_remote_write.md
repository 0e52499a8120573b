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

**Second fix.** The mount queries the kernel's size before the reply, and keeps it until the truncate has returned (`write_backs::preempted_truncates_keep_remote_writes`).

**What remains.** Until then, a store of zeros after the old end of that page is ignored.

By the source, a worker that replaces another during such a truncate does not know the old size. That was not reproduced.

**Test.** `write_backs::extending_truncates_keep_remote_writes_to_a_dirty_last_page`, `write_backs::store_of_zero_after_an_extending_truncate_replaces_a_remote_write`.

**Cost.** That wait, and a second fetch of the page.
