# A process with asynchronous I/O could not be killed in an outage

**Found by.** An independent tester (a model).

**How it showed.** After SIGKILL, a process in an extending `io_uring` write or with Linux AIO in flight stayed until the outage ended.

**Cause.** The mount looked for a fatal signal only after an `INTERRUPT`, which asynchronous requests never get.

**Fix.** That of [killed_ring_write_lands_after_exit.md](killed_ring_write_lands_after_exit.md).

**Test.** `asynchronous_calls::process_with_an_asynchronous_request_can_be_killed_in_an_outage`.

**Cost.** A slow request reads `/proc` four times a second.
