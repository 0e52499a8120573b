# An `io_uring` write landed after its process had exited

**Found by.** An independent tester (a model).

**How it showed.** A killed process's write replaced bytes that its successor had locked, written and synced.

**Cause.** An asynchronous request gets no `INTERRUPT`, and neither an exit nor an unlock waits for it. The mount retried it without limit.

**Fix.** A read or write that runs for 250 ms polls its process, and is cancelled once that is killed or exits. `FLUSH` waits for the writes of its descriptor table, and an unlock for its process's asynchronous writes. A write that such a request has overtaken is refused if its process is exiting.

A process that has registered the file and closed its descriptor sends no `FLUSH` at its exit, so nothing can delay that. Its write is cancelled too, but can land up to 5 s after the exit. Its `flock` and open file description locks last until then.

**Test.** `asynchronous_calls::ring_write_takes_no_effect_after_its_process_has_exited_or_its_lock_is_released`.

**Cost.** `close` and an unlock wait for writes in flight. A thread's first read or write on a handle reads `/proc` once more.
