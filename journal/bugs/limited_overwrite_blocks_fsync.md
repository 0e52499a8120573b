# A limited overwrite blocks another user's `fsync` (open)

**Found by.** An independent tester (a model).

**Symptom.** While a write of one byte waited for its user's limit, another user's `fsync` of that file on the same mount took 13.5 s. A process on
another mount waited as long for that user's `flock`.

**Cause,** as read from the source. The write waits before its reply (`fuse/src/dispatch.rs`), while its caller holds the inode lock in shared mode.
`fuse_fsync` takes that lock exclusively.

**Open:** no fix attempted yet.

**Test.** The expected-failure test `limited_overwrite_blocks_fsync`.
