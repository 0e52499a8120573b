# Threads that shared a descriptor kept extending a file one at a time

**Found by** `inflated_size_is_invisible_while_writers_run`, which waited 30 to 90 s for an inflated size when it ran alone.

**Cause.** The mount inflated the size when an extending write followed another thread's write. But a thread that releases the inode lock
often takes it again at once. The next thread has then chosen its offset before those writes, so its first write does not extend the file,
and its second follows its own. A trace showed no inflation in 1,580 writes.

**Fix.** An extending write is also compared with the previous extending write.

**Test.** `users::tests::threads_that_extend_after_an_overtaken_write_inflate`.

**Cost.** None.
