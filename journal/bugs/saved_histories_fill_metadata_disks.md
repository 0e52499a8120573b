# Saved histories had no total limit

**Found by.** An independent tester (a model).

**How it showed.** One of two storage servers paused beside the writers of 160 files. Their writes in flight went to metadata disks of
1 GiB.

**Cause.** Before a read-only write set serves reads, the metadata service saves its tail, which has up to 16 MiB for each object.

**Fix.** The leader saves at most 128 MiB in total. Reads of the other objects with writes in flight wait until a second failure domain
returns.

**Test.** `reads_wait_for_the_histories_that_exceed_the_limit`.

**Cost.** Those reads wait. Serving them unsaved would let a write that was read vanish with the disk.
