# The attributes of removed files fill the metadata's disks (open)

**Found by.** An independent tester (a model).

**Symptom.** A user with a quota of 10 files and 1 MiB repeatedly created and removed a file with 120 KiB of extended attributes. After 40 s all three
replicas had filled their 512 MiB, and stopped with `StorageFull`.

**Cause,** as read from the source. A file in the trash keeps its attribute rows, but counts as one entry and no bytes
(`metadata/src/namespace/trash/changes.rs`). No eviction depends on the free space of the metadata's disks.

**Open:** no fix attempted yet.

**Test.** The expected-failure test `removed_attributes_fill_metadata_disks`.
