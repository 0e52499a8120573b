# A squashed root's truncate of a file with a capability got EPERM

**Found by.** An independent tester (a model).

**Symptom.** `ftruncate`, `fallocate` and `copy_file_range` failed on a writable descriptor.

**Cause.** `change_extended_attribute` treated the kernel's removal of the capability as part of a change only for users other than root.

**Fix.** If the metadata service refuses root's removal, the mount handles it like any user's. An explicit `removexattr` still gets `EPERM`,
[if the mount can identify that call](other_user_chown_clears_privileges.md).

**Test.** `permissions::squashed_root_removes_a_capability_only_by_a_change_of_content`, which failed without the fix.

**Cost.** One read of `/proc` for each capability that root removes, and one more metadata request if root is squashed.
