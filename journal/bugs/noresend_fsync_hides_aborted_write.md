# `fsync` hid a write that a worker's crash had aborted

**Found by.** An independent tester (a model).

**How it showed.** Without resending, `pwrite` gave `ECONNABORTED`, and `fsync` and `close` succeeded.

**Cause.** The next worker did not know which handles had writes in flight.

**Fix.** Each running write has a record with its handle. After an abort, that record makes `fsync` and `close` fail with `EIO`. A crash between the `read` of the request and that record still reaches only the write's own result.

**Test.** `aborted_calls::fsync_reports_a_write_that_a_crash_has_aborted`.

**Cost.** One record in shared memory for each write.
