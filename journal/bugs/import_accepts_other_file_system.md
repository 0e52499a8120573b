# An import accepts another file system at its source's path (open)

**Found by.** The developer (a model) of [the fix for an unmounted source](unmounted_source_is_imported_as_empty.md).

**Symptom.** Another file system with files was mounted at `SOURCE` between two passes. The last pass published its names instead of the prepared ones.

**Cause.** An import identifies its source by the root's inode number, which file systems of one type share.

**Open:** no fix attempted yet. [import.md](../import.md) says why the device, `f_fsid` and the birth time were rejected.

**Test.** The expected-failure test `import_accepts_other_file_system`.
