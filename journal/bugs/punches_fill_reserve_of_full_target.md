# Punches fill the reserve of a full target (open)

**Found by.** An independent tester (a model).

**Symptom.** On two full disks of 320 MiB, about 71,000 punches of one byte left no free block. All changes then waited, and an `unlink` freed
nothing. After a restart, one or both servers exited with "No space left on device".

**Cause,** as read from the source. A punch needs no space (`replication/src/primary.rs`), but adds rows to the index. The checkpoint then waits in
`retry_while_full`, and a deletion needs a checkpoint to free a segment. A start must write two checkpoints before it can delete anything.

**Open:** no fix attempted yet.

**Test.** The expected-failure test `punches_fill_reserve_of_full_target`.
