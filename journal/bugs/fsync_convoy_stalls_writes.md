# `fsync` beside other processes' writes stalls them

**Symptom.** Many processes of a mount write one file and call `fsync`, without a barrier. On modelled hard disks the rate halves, and calls took 6 s and once 14 s. The mount sees no slow request then.

**Cause.** `fuse_fsync` takes the inode lock exclusively before it asks the mount anything, and each write holds it shared until its reply. Our explanation of the rest is from the rules of
the kernel's read-write semaphore, and was not traced. The queued `fsync` calls run one after the other. A process whose call has ended writes at once, and takes the free lock before the next
waiter has woken. Later writes queue behind that waiter. So nearly every `fsync` costs the whole mount one write's latency.

**Attempts.** A minimal FUSE server answered each write after 0.1 s. 128 threads each made four writes and an `fsync` in a loop. The figures are writes per second, and the slowest write.

| The server's `fsync` | A thread writes at once | It computes for 0.2 ms first |
|---|--:|--:|
| Is never called | 1,206; 0.12 s | |
| Returns at once | 195; 2.7 s | 184; 2.7 s |
| Returns `ENOSYS`, so that the kernel sends no more | 171; 2.7 s | 164; 2.8 s |
| Takes 1 ms, so that the lock is seldom free | 191; 2.9 s | 271; 1.5 s |

No request lies between the release and the next write's lock, so a mount cannot order them. Only a reply before the write is durable would shorten the wait.

**Test.** The expected failure `fsync_convoy_stalls_writes`. With round trips of 0.4 s, a call took 28 s, and 0.8 s without the `fsync`.
