# A permission check used the mode from before another mount's `chmod`

**Found by.** An independent tester (a model).

**How it showed.** Beside repeated opens, up to 5% of `access` calls had the result for the old mode.

**Cause.** An open invalidates the inode, so the kernel discarded the attribute reply of a concurrent check. The mount made up for that only if the file was open already.

**Fix.** The mount records the permissions of every inode that the kernel has. Before it reports others, it repeats `statx` of the inode until the kernel has applied them. Only root can open an inode by its ID, so another user's mount still does that only for open regular files. The metadata service checks every open and change itself.

**Test.** `acl::permission_check_uses_the_new_mode_beside_invalidations`.

**Cost.** 32 bytes for each inode, and one call of the mount for the first attribute request after another mount's `chmod` or `chown`.
