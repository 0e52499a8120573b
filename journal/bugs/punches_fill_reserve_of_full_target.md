# Punches fill the reserve of a full target

**Found by.** An independent tester (a model).

**Symptom.** On two full disks of 320 MiB, about 71,000 punches of one byte left no free block. All changes then waited, and an `unlink` freed
nothing. After a restart, one or both servers exited with "No space left on device".

**Cause.** A punch needs no space (`replication/src/primary.rs`), but adds rows to the index. The checkpoint then waits in
`retry_while_full`, and a deletion needs a checkpoint to free a segment. A start must write two checkpoints before it can delete anything.

**Fix.** A full target takes 4,096 punches from each server, and further ones that free nothing need space like a write. `start-reserve` keeps space for the checkpoints of a start.
[The decision](../full-targets.md#punches) has the options.

**Tests.** `a_full_target_refuses_punches_that_free_no_space_until_it_has_space_again` and `a_target_starts_and_deletes_on_a_full_file_system`.

**Cost.** After that many punches, one across stripes gets `ENOSPC` if an object has no data in its range. Each target allocates up to 8 MiB more.
