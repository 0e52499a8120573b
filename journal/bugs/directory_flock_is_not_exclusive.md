# `flock` on a directory is local to a mount

**Found by.** An independent tester (a model).

**How it showed.** Two mounts held an exclusive lock on one directory.

**Cause.** The kernel sends no request. In Linux 6.12, `fuse_dir_operations` (`fs/fuse/dir.c:2201`) has neither `flock` nor `lock`, so `flock(2)` calls `locks_lock_file_wait` (`fs/locks.c:2176-2181`).

**Failed attempt.** A prototype held the local lock of a directory in a mount, as the mount would on behalf of the cluster, and polled `/proc/locks` for callers. It saw a blocking `flock`. It saw none of 100 calls with `LOCK_NB`, which all failed although no program had the lock.

**Why no fix is possible.** A mount could hold a local lock on behalf of another one, but it learns of a lock only by polling `/proc/locks`, after the call has returned. Holding such a lock whenever another mount has the directory open would block callers although nobody has a lock. Programs must lock a regular file.

**Evidence from the source of Linux 7.3-rc7.** `fuse_dir_operations` still has no `flock`, and the `flock` system call (`fs/locks.c`) then takes a local lock. `nfs_dir_operations` (`fs/nfs/dir.c`) has none either.

**Confirmed.** An independent reader (a model) checked in Linux 6.12 that `nfs_dir_operations` has no `flock`, and that the system call then takes a local lock. In 7.3, `fuse_dir_operations` has none either.

**Open.** The expected-failure test `directory_flock_is_not_exclusive` shows it. No byte that was written or synced is affected, and [semantics.md](../../docs/user/semantics.md) describes the behaviour.
