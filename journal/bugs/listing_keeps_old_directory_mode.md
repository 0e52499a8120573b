# A permission check used the mode from before another mount's `chmod`

**Found by.** An independent tester (a model).

**How it showed.** Beside repeated opens, up to 5% of `access` calls had the result for the old mode.

**Cause.** An open invalidates the inode, so the kernel discarded the attribute reply of a concurrent check. The mount made up for that only if the file was open already.

**Fix.** The mount records the permissions of every inode that the kernel has. Before it reports others, it repeats `statx` of the inode until the kernel has applied them.

Only root can open an inode by its ID. Another user's mount opens a file by an alias in its secret directory, and a directory by its path from the mount point or from one of the caller's directories.
Such a mount refuses `allow_other`, because it could not enter other users' directories.

**Rejected.** Without `default_permissions` and `FUSE_POSIX_ACL`, the kernel would send `ACCESS` and keep no mode. But it would then request no attributes between the components of a path,
by which the mount [recognizes a rename](racing_renames_both_succeed.md), and would check nothing for a FIFO or a socket (`fuse_permission` in `fs/fuse/dir.c`).

**Test.** `acl::permission_check_uses_the_new_mode_beside_invalidations` and `permission_check_uses_the_new_mode_on_the_mount_of_an_ordinary_user`.

**Cost.** 32 bytes for each inode, and one call of the mount for the first attribute request after another mount's `chmod` or `chown`.
