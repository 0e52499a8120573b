# The new path of a directory gave `ESTALE` while its old parent was busy

**Found by.** An independent tester (a model).

**Symptom.** After another mount's `mv old/job new/`, each `open` of `new/job/data` failed while eight processes created and deleted files in `old`. 0.3.0 has the bug too.

**Cause.** To move its entry, the kernel tries the old parent's lock, but does not wait for it.

**Failed attempt.** After a blocked move, the mount looked up the old name, so that the kernel dropped its entry. The opens succeeded, but that
[detached the mounts below the directory](blocked_move_detaches_submount.md), which is worse, so it was removed.

**Evidence from the source of Linux 7.3-rc7.** A directory has one entry. `d_splice_alias` moves it with `__d_unalias` (`fs/dcache.c`), which returns `ESTALE` if `inode_trylock_shared` fails on the old parent.
That happens after the mount's reply, so no reply can change it. `nfs_lookup` (`fs/nfs/dir.c`) ends in the same function. A reply with a new node ID would avoid the move,
but working directories and submounts would then stay on a second inode of the same directory.

**Confirmed.** An independent reader (a model) checked in Linux 6.12 that `__d_unalias` returns `ESTALE` if `inode_trylock_shared` fails, and that `nfs_lookup` calls `d_splice_alias` too.

**Open.** The expected-failure test `busy_parent_fails_moved_directory` shows it. No byte that was written or synced is affected, and [semantics.md](../../docs/user/semantics.md) describes the behaviour.
