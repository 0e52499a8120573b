# A blocked move of a directory unmounted the file systems below it

**Found by.** An independent tester (a model).

**Symptom.** Another mount moved a directory out of a busy parent. After a `stat` of the new name, a tmpfs below it was gone.

**Cause.** The fix of [another bug](busy_parent_fails_moved_directory.md) made the kernel invalidate the old entry, which detaches the mounts below it.

**Fix.** That change was removed before any release.

**Test.** Only the tester's script, which is not in the suite.
