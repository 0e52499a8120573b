# `fsync` hid the failure of deferred pages

**Found by** an independent tester (a model).

**Symptom.** After stores past a quota, SIGHUP and `munmap`, `fsync` of other descriptors succeeded although 20 MB were lost.

**Cause.** The kernel had taken the deferred pages for stored, and the mount reported their failure only to the mapping's own handle, whose release has no result.

**Fix.** Such pages are [no longer deferred](unmount_loses_deferred_pages.md) while they have a lease. For the others, the mount keeps the failure in its shared memory until
a call has reported it. The next `fsync` of that file then gives `EIO`, through any handle.

**Test.** `write_backs::failure_of_a_deferred_page_is_reported_after_its_handle_is_released`.

**A second cause.** The `fsync` deleted that record before its reply. If the worker died in between, the kernel resent the request to the next one, which succeeded.
The record now lasts until the reply is written, so a death just after it reports the loss twice. `close` was not affected, because a handle's own error is never cleared.
`quota::fsync_reports_a_failed_write_back_if_the_worker_dies_before_its_reply` kills the worker at the reply's system call.

**Cost.** One small record for each such file.
