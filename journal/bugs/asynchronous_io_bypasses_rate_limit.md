# Asynchronous I/O bypasses a rate limit (open)

**Found by.** An independent tester (a model).

**Symptom.** Under a limit of 4 MiB/s, one thread stored 384 MiB within 8 s with Linux AIO, against 48 MiB with `pwrite`. In one run, 128 reads of 16
MiB grew the worker to 2.1 GiB.

**Cause,** as read from the source. A transfer is charged only after it has taken effect (`fuse/src/dispatch.rs`), and nothing bounds the calls that
wait. A read keeps its data meanwhile.

**Open:** no fix attempted yet.

**Test.** The expected-failure test `asynchronous_io_bypasses_rate_limit`.
