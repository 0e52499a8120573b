# `fgetxattr` returned an old ACL

**Found by.** An independent tester (a model).

**How it showed.** After another mount's `setfacl`, `fgetxattr` returned the previous ACL until a lookup or `fstat` of the file. Permission checks were right.

**Cause.** The kernel answers from its ACL cache without a request, and no lease covers an open file's ACL.

**Fix.** The mount invalidates the inode at each open, and during each ACL request for an open file or directory, so the kernel caches no reply (`__get_acl` in `fs/posix_acl.c`). That also discards the attribute replies in flight (Linux 6.12, `fs/fuse/inode.c:558`). So the mount [applies new permissions with a call of its own](listing_keeps_old_directory_mode.md).

The kernel opens a FIFO or a device without a request, so those always count as open.

**Test.** `acl::descriptor_returns_the_acl_that_another_mount_has_set` and `permission_check_uses_the_new_mode_beside_invalidations`.

**Cost.** One notification for each open, and for each permission check of an open file by a user other than its owner.
