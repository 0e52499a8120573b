# Asynchronous I/O bypasses a rate limit

**Found by.** An independent tester (a model).

**Symptom.** Under a limit of 4 MiB/s, one thread stored 384 MiB within 8 s with Linux AIO, against 48 MiB with `pwrite`. In one run, 128 reads of 16
MiB grew the worker to 2.1 GiB.

**Cause.** A transfer is charged only after it has taken effect (`fuse/src/dispatch.rs`), and nothing bounds the calls that
wait. A read keeps its data meanwhile.

**Fix.** A request waits after the inspection of its caller, and before it takes effect. A read is charged with its requested length, and gets back what it
has not returned. The reproducer stores 32 MiB.

**Test.** `a_limited_write_waits_before_its_effect_and_yields_the_lock_to_other_users`.

**What remains.** A waiting write keeps its data in the worker, as in an outage, because the kernel delivers it with the request. The library still waits
after a transfer, so each of a program's concurrent calls is free once.
