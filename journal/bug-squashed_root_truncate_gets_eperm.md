# A squashed root's truncate of a file with a capability got EPERM

**Found by.** An independent tester (a model).

**Symptom.** `ftruncate`, `fallocate` and `copy_file_range` failed on a writable descriptor.

**Cause.** `change_extended_attribute` treats the kernel's removal of the capability as part of a change only for users other than root.

**Open.** No fix was built.

**Test.** The expected-failure test `squashed_root_truncate_gets_eperm`.
