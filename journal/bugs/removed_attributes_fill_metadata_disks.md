# The attributes of removed files fill the metadata's disks

**Found by.** An independent tester (a model).

**Symptom.** A user with a quota of 10 files and 1 MiB repeatedly created and removed a file with 120 KiB of extended attributes. After 40 s all three
replicas had filled their 512 MiB, and stopped with `StorageFull`.

**Cause.** A file in the trash keeps its attribute rows, but counts as one entry and no bytes
(`metadata/src/namespace/trash/changes.rs`). No eviction depends on the free space of the metadata's disks.

**Fix.** A file counts as one entry for each 512 bytes of its rows, and the entries take at most a quarter of the free space of the fullest replica's disk.
A replica rewrites its state once deleted large rows take half of it. [The decision](../trash-evictions.md#the-metadatas-disks) has the options.

**Tests.** `removed_attributes_leave_the_trash_before_they_fill_the_metadata_disk` and `a_queue_of_large_rows_leaves_bounded_garbage`.

**Cost.** A disk with under 20 GB free holds fewer than 10,000,000 removed files. One more row is read for each removed file. The charge begins with the finalization,
since replicas of 0.5.0 apply the same log.
