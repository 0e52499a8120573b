# Calls that span stripe units can interleave (open)

**Found by.** The project.

**How it shows.** Two overlapping writes without a lock can leave a mix of both, and `stat` can see a part of a write.

**Cause.** The kernel splits a call into requests (`fuse_direct_io` in `fs/fuse/file.c`), which name neither their call nor its length. Each stripe unit of a request then commits at its own server.

**Why it stays.** Across requests, the mount cannot tell when a call ends, so it could not release a lock on its range. Within a request, atomicity needs a commit across objects that all readers honour, which is a new protocol. It was not built. `fcntl` locks give programs that atomicity.
