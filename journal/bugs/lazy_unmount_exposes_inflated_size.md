# `lseek` returned the inflated size after `umount -l`

**Found by.** An independent tester (a model).

**How it showed.** `lseek(SEEK_END)` on a file of 1,000 bytes returned 5380112704847478783.

**Cause.** The mount reached its own files by the mount point's path, and recorded the failed refresh as done. A moved or covered mount point had the same effect.

**Fix.** The first `open` opens the secret directory in a clone of the mount (`open_tree`), and all calls on itself start there. A plain descriptor would make `umount` fail with `EBUSY`. The clone keeps the superblock alive instead, so it is closed once the mount table lacks the file system and no file is open. A later `open` in a detached mount finds the file system through the caller's mount points, working directory or descriptors. The descriptor lies in the queue of a socket of the supervisor, so the next worker has it too.

**Test.** `own_calls::detached_mount_restores_true_sizes_and_ends_with_its_last_user`. `own_calls::mount_without_open_files_is_not_busy` guards the unmount.

**Cost.** A mount without `CAP_SYS_ADMIN` cannot clone. It holds a plain descriptor while any file is open, so each first `open` starts a thread, and `umount` is refused until the worker has handled the last `RELEASE`.
