# `tier extract` gave an ACL's mask to the group

**Found by.** An independent tester (a model).

**How it showed.** A file of mode 0600 that was shared with one user was extracted with mode 0660.

**Cause.** The lookup that keeps manifests current, which is new in this version, read the inode's row without its ACL.

**Fix.** It loads the inode like every other reader.

**Test.** `the_mask_of_an_acl_does_not_become_the_permissions_of_the_group`.

**Cost.** None.
