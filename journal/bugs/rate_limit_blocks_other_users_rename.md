# A rate limit blocks another user's renames

**Found by.** An independent tester (a model).

**Symptom.** While a write of a user with `--rate 1M` waited, that user's rename between two directories took 13 s. Another user's unrelated rename on
that mount took 12 s.

**Cause.** All calls of a job take one FIFO lock (`client/src/job/state.rs`), whose holder sleeps until the byte bucket
refills. So `LOOKUP` and `RENAME` queue behind the writes, under the kernel's `s_vfs_rename_mutex`.

**Fix.** Bytes and calls have a queue each, so a call without bytes passes the transfers. With `--calls`, a `rename` still waits under the mutex,
but [proceeds once another user's thread is blocked](../job-limits.md#waits-under-the-kernels-locks). The reproducer's renames take under 20 ms.

**Tests.** `a_call_without_bytes_passes_the_transfers_that_wait_for_a_rate` and `a_rename_that_waits_for_a_call_limit_delays_no_rename_of_another_user`.

**Cost.** That of the scans for blocked threads.
