# An unmounted source is imported as empty

**Found by.** An independent tester (a model), on real processes.

**Symptom.** The last pass over the mount point deleted the prepared tree, published an empty one, and advised to retire the source.

**Cause.** The import identified its source by the path.

**Fix.** A pass refuses an empty source, and the leader refuses a root with another inode number than the earlier passes had.

**Test.** `an_unmounted_source_or_an_unreadable_name_removes_nothing`.

**Cost.** An empty directory cannot be imported.
