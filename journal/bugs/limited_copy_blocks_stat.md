# A limited `copy_file_range` blocks another user's `stat` (open)

**Found by.** An independent tester (a model).

**Symptom.** While a limited user's copy waited, another mount's truncate of the destination took 3.6 s. Another user's `stat` on the copier's mount
then took 11 s.

**Cause,** as read from the source. `copy_chunks` drops its `LockedRequest` before the wait (`fuse/src/operations/data.rs`), but the kernel keeps
`FUSE_I_SIZE_UNSTABLE` until the reply, and discards every refresh of the size. The mount repeats the refresh, and `stat` waits for it.

**Open:** no fix attempted yet.

**Test.** The expected-failure test `limited_copy_blocks_stat`.
