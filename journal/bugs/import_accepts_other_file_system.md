# An import accepts another file system at its source's path (open)

**Found by.** The developer (a model) of [the fix for an unmounted source](unmounted_source_is_imported_as_empty.md).

**Symptom.** Another file system with files was mounted at `SOURCE` between two passes. The last pass published its names instead of the prepared ones.

**Cause.** An import identifies its source by the root's inode number, which file systems of one type share.

**Partial fix.** A pass stores the root's birth time in an attribute of the unpublished tree, and a later one refuses another. That needs no new format.

**Open** for a source without birth times. [import.md](../import.md) says why the device and `f_fsid` were rejected. Requiring one unchanged name below the root would accept any
two ext4 file systems, by their `lost+found`.

**Tests.** `import::another_file_system_at_the_path_of_the_source_is_refused`, and for the remainder the expected-failure test `import_accepts_other_file_system`.
