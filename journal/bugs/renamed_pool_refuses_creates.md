# No file could be created in a directory of a renamed pool

**Found by.** An independent tester (a model).

**How it showed.** After all servers of a pool had got another `server.pool`, `open(O_CREAT)` failed with `EINVAL` in each directory whose default named the old pool.

**Cause.** `Create` checked an inherited placement like a requested one.

**Fix.** It checks only a requested one. The file uses the servers of any pool, as the existing files do. A command in the log of an earlier version keeps its refusal.

**Test.** `a_new_file_inherits_a_renamed_pool_but_cannot_request_it`.

**Cost.** None.
