# `fgetxattr` returns an old ACL (open)

**Found by.** An independent tester (a model).

**How it showed.** After another mount's `setfacl`, `fgetxattr` returned the previous ACL until a lookup or `fstat` of the file. Permission checks were right.

**Cause.** The kernel answers from its ACL cache without a request, and no lease covers an open file's ACL.

**Fix that was examined, and not built.** An invalidation during each ACL request would keep the kernel from caching the reply. It also discards the attribute replies in flight (`fuse_reverse_inval_inode`), so concurrent permission checks could use an old mode.
