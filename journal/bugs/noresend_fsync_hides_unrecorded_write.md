# `fsync` hid an aborted write that had no record yet

**Found by.** An independent tester (a model).

**How it showed.** With `noresend` and a killed worker, `pwrite` gave `ECONNABORTED`, but `fsync` and `close` succeeded for 7 of 36 such writes.

**Cause.** The worker died after the kernel had handed it the request, and before it had [recorded the write](noresend_fsync_hides_aborted_write.md).

**Fix.** The next worker also finds such a write in the shared request pages, as it finds a `FLUSH`.
An aborted punch or `copy_file_range` is still reported only by its own result.

**Test.** `only_an_unrecorded_write_is_recovered` in `crates/fuse/src/request_buffers.rs`.

**Cost.** One store to shared memory for each write.
