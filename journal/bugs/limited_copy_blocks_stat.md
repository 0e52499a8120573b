# A limited `copy_file_range` blocks another user's `stat`

**Found by.** An independent tester (a model).

**Symptom.** While a limited user's copy waited, another mount's truncate of the destination took 3.6 s. Another user's `stat` on the copier's mount
then took 11 s.

**Cause.** `copy_chunks` drops its `LockedRequest` before the wait (`fuse/src/operations/data.rs`), but the kernel keeps
`FUSE_I_SIZE_UNSTABLE` until the reply, and discards every refresh of the size. The mount repeats the refresh, and `stat` waits for it.

**Fix.** Each chunk waits before it is copied, for at most 250 ms. The call then returns its count so far, or `EOPNOTSUPP`, after which the kernel copies
by page reads and writes. Those wait without that flag.

**Test.** `a_limited_copy_delays_no_refresh_of_the_size`.

**Cost.** The kernel's copy uses small writes, and its page reads are not charged.
