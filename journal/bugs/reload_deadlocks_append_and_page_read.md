# An append and a page read deadlocked after a worker's replacement

**Found by.** An independent tester (a model).

**How it showed.** A mount appended to a file and followed it with `sendfile`. After one SIGHUP, neither call returned within 30 s, in 6 of 6 runs.
Separately, `workers::page_reads_and_truncates_end_although_the_worker_is_killed` once got `EIO` from `sendfile`, with a cached size of 10,000 and a file of 12,100 bytes.

**Cause.** A new worker parked each short page read until a refresh had ended or it had taken the inode lock, even if the kernel's size was within the file. The refresh waited for that page,
and the append held the lock while it waited for the refresh. Beside a truncate, the read failed after 0.5 s instead.

**Fix.** Such a read continues if the kernel's size does not exceed the file's, since the zeros after its data are then no content.

**Test.** `page_read_of_a_new_worker_waits_only_for_a_size_that_is_too_large`.

**Cost.** None known.
