# An `io_uring` write landed after its process had exited

**Found by.** An independent tester (a model).

**How it showed.** A killed process's write replaced bytes that its successor had locked, written and synced.

**Cause.** An asynchronous request gets no `INTERRUPT`, and neither an exit nor an unlock waits for it. The mount retried it without limit.

**Fix.** A read or write that runs for 250 ms polls its process, and is cancelled once that is killed or exits. `FLUSH` waits for the writes of its descriptor table, and an unlock for its process's asynchronous writes. A write that such a request has overtaken is refused if its process is exiting.

The `FLUSH` of an exiting process waits for its writes to all files. That covers a separate lock file, and a registered file without a descriptor if the process has any other on the mount. Once the process is reaped, the mount sends no further attempt.

**What remains.** Without any descriptor on the mount, an exit sends no request, and waits for no read or write (Linux 6.12, `io_uring/io_uring.c:3274`, `fs/fuse/file.c:3140`). An attempt that is in the network can then land until its deadline, 4 s later. A write whose thread is gone before the worker has seen it is not cancelled at all, because [its process is unknown](daemon_aio_write_is_cancelled.md). Its `flock` and open file description locks last until then. The only other choice is to refuse every write whose process has no descriptor. That would fail all programs that open files through a ring, or close a descriptor right after a submission.

**Test.** `asynchronous_calls::ring_write_takes_no_effect_after_its_process_has_exited_or_its_lock_is_released`, `exit_waits_for_a_ring_write_to_another_file` and `ring_write_is_not_sent_after_its_process_has_exited`. The case `registered_ring_write_lands_after_exit` shows the rest.

**Cost.** `close` and an unlock wait for writes in flight. A thread's first read or write on a handle reads `/proc` once more, and so does each `open` for writing.

**Evidence from the source of Linux 7.3-rc7.** At an exit, `io_uring_cancel_generic` (`io_uring/cancel.c`) stops as soon as no *tracked* request is left. Only futex waits and requests on another ring's descriptor
are tracked (`io_req_track_inflight`), so the parent learns of the exit while a write to any file system is still running. The ring keeps a registered file open, so the kernel sends neither `FLUSH` nor `RELEASE` before that.
