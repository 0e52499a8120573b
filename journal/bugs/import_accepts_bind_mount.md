# An import enters a bind mount

**Found by.** An independent tester (a model), on real processes.

**Symptom.** A bind mount of the source's own file system was imported in place of the directory that it covered.

**Cause.** A mount point was recognized only by its device number.

**Fix.** The pass also tests `STATX_ATTR_MOUNT_ROOT`, which Linux has since 5.8.

**Test.** `a_bind_mount_is_listed_and_not_entered` and `a_mount_point_is_recognized_without_its_device`.
