# A rate limit blocks another user's renames (open)

**Found by.** An independent tester (a model).

**Symptom.** While a write of a user with `--rate 1M` waited, that user's rename between two directories took 13 s. Another user's unrelated rename on
that mount took 12 s.

**Cause,** as read from the source. All calls of a job take one FIFO lock (`client/src/job/state.rs`), whose holder sleeps until the byte bucket
refills. So `LOOKUP` and `RENAME` queue behind the writes, under the kernel's `s_vfs_rename_mutex`.

**Open:** no fix attempted yet.

**Test.** The expected-failure test `rate_limit_blocks_other_users_rename`.
