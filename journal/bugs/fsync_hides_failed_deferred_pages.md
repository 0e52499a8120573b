# `fsync` hid the failure of deferred pages

**Found by** an independent tester (a model).

**Symptom.** After stores past a quota, SIGHUP and `munmap`, `fsync` of other descriptors succeeded although 20 MB were lost.

**Cause.** The kernel had taken the deferred pages for stored, and the mount reported their failure only to the mapping's own handle, whose release has no result.

**Fix.** Such pages are [no longer deferred](unmount_loses_deferred_pages.md) while they have a lease. For the others, the mount keeps the failure in its shared memory until
a call has reported it. The next `fsync` of that file then gives `EIO`, through any handle.

**Test.** `write_backs::failure_of_a_deferred_page_is_reported_after_its_handle_is_released`.

**Cost.** One small record for each such file.
