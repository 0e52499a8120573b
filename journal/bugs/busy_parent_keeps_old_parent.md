# `..` stayed the old parent after a move out of a busy directory

**Found by.** An independent tester (a model).

**Symptom.** Another mount moved a working directory while eight processes created and deleted files in its parent. Even after they had ended, `../result` landed there. 0.3.0 has the bug too.

**Cause.** To move its entry, the kernel tries the old parent's lock, but does not wait for it. After 1 s of attempts, `check_parent` recorded the entry as checked.

**Partial fix.** After a blocked move, each permission check of the directory makes one more attempt.

**What remains.** `..` is the old parent for as long as every attempt finds that lock held.

**Test.** `moved_directories::directories_follow_a_rename_out_of_a_locked_parent`, which failed without the fix.

**Cost.** A search for the new path for each of those checks, until the entry has moved.

**Evidence from the source of Linux 7.3-rc7.** `follow_dotdot` (`fs/namei.c`) returns `dget_parent` of the cached entry, and looks nothing up. Only a lookup of the new name moves that entry,
through `d_splice_alias` and `__d_unalias` (`fs/dcache.c`), which gives up unless `inode_trylock_shared` gets the old parent at once. FUSE has no notification that moves an entry
(`fuse_notify` in `fs/fuse/notify.c`). NFS has the same `..`, and its client makes no lookup of its own, so there the old parent stays even without load.

**Confirmed.** An independent reader (a model) checked in Linux 6.12 that `follow_dotdot` returns `dget_parent`, and that `__d_unalias` only tries the old parent's lock. In 7.3, no case of `fuse_notify` moves an entry.

**Open.** The expected-failure test `locked_parent_keeps_old_parent` shows it. No byte that was written or synced is affected, and [semantics.md](../../docs/user/semantics.md) describes the behaviour.
