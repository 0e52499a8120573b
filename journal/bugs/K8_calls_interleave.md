# Calls that span stripe units can interleave (open)

**Found by.** The project.

**How it shows.** Two overlapping writes without a lock can leave a mix of both, and `stat` can see a part of a write.

**Cause.** The kernel splits a call into requests (`fuse_direct_io` in `fs/fuse/file.c`), which name neither their call nor its length. Each stripe unit of a request then commits at its own server.

**Why it stays.** Across requests, the mount cannot tell when a call ends, so it could not release a lock on its range. Within a request, atomicity needs a commit across objects that all readers honour, which is a new protocol. It was not built. `fcntl` locks give programs that atomicity.

**Attempt for the size.** The size is the maximum of answers that the objects give at different times. Two rounds with the same maximum prove that the file had it, so a version repeated the query until two agreed. Beside eight extending writers in the in-memory cluster, the slowest query rose from 5 ms to 19.7 s, which was the end of the writes. It was dropped. To end in bounded time, `stat` would have to stop the writers.

**Test.** The case `overlapping_writes_interleave`.

**Evidence from the source of Linux 7.3-rc7.** `fuse_write_in` has the offset and the length of its own request only, so the last request of a call looks like any other, and `fuse_direct_io` sends nothing when the call ends.
That rules out atomicity for a call of several requests. It proves nothing about one request across stripe units. POSIX requires atomicity of both, so only other file systems' practice speaks for this limit.
