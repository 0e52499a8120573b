# An exchange of two open directories fails after another mount's exchange (fixed in part)

**Found by.** An independent tester (a model).

**How it showed.** `RENAME_EXCHANGE` gave `ESTALE` in 20 of 20 rounds, without any concurrent call. 0.3.0 does so too.

**Cause (from the source).** The kernel must move both entries. Each attempt fails at its first such lookup, the mount moves that entry, and the kernel repeats the call only once.

**Fix.** After it has moved an entry for a failed lookup, the mount looks up that directory's old name, and also moves the directory that it finds there.
It also counts each directory's lookups. Before, any `FORGET` removed its record of the entry, although the kernel sends one for each reply that contradicts its cache.

**What remains.** The call still fails if the two directories were moved separately, or if the worker has started since the kernel cached them.
A lookup cannot move an entry while its caller holds the rename mutex (`__d_unalias` in `fs/dcache.c`), so the first attempt ends at the source.
The mount first sees the target's name in the second and last attempt. The failed call changes nothing.

**Test.** `moved_directories::open_directories_are_exchanged_after_a_remote_exchange`, which failed without the fix.

**Cost.** One more lookup after a directory's move. By the source, a call that holds a parent's lock at that time, such as an `rmdir` of one of the two, can wait 1 s once.

**Evidence from the source of Linux 7.3-rc7.** `__d_unalias` needs `mutex_trylock` of `s_vfs_rename_mutex` whenever the parent changes, and a `rename` between two directories holds that mutex during both
of its lookups. So they return `ESTALE` on every file system that finds a cached directory under a new parent, including NFS (`nfs_lookup` in `fs/nfs/dir.c`).

**Confirmed.** An independent reader (a model) checked in Linux 6.12 that `__d_unalias` returns `ESTALE` if the parent changes and `mutex_trylock` of `s_vfs_rename_mutex` fails.

**Open.** The expected-failure test `rename_of_two_moved_directories_returns_estale` shows it. No byte that was written or synced is affected, and [semantics.md](../../docs/user/semantics.md) describes the behaviour.
