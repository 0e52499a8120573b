# A linked `io_uring` append overwrote other mounts' records

**Found by.** An independent tester (a model).

**How it showed.** Chains of a read and an `RWF_APPEND` write with `O_DIRECT` overwrote 133 to 170 records in 200 rounds.

**Cause.** The kernel issues a linked entry while its thread returns from any call. `/proc` showed that call, so the mount saw no append flag.

**Fix.** A thread that waits uninterruptibly, as such an append does, has its rings read whatever its call is. If they do not decide, the write fails where it would overwrite data.

**Test.** `ring::linked_append_overwrites_no_record_of_another_mount_while_its_thread_sleeps`.

**Cost.** Each write at the end of a file reads one more file in `/proc`.
