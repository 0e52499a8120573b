# Calls that span stripe units can interleave (open)

**Found by.** The project.

**How it shows.** Two overlapping writes without a lock can leave a mix of both, and `stat` can see a part of a write.

**Cause.** The kernel splits a call into requests (`fuse_direct_io` in `fs/fuse/file.c`), which name neither their call nor its length. Each stripe unit of a request then commits at its own server.

**Why it stays.** Across requests, the mount cannot tell when a call ends, so it could not release a lock on its range. Within a request, [range locks failed](#attempt-for-one-request). `fcntl` locks give programs that atomicity.

**Attempt for the size.** The size is the maximum of answers that the objects give at different times. Two rounds with the same maximum prove that the file had it, so a version repeated the query until two agreed. Beside eight extending writers in the in-memory cluster, the slowest query rose from 5 ms to 19.7 s, which was the end of the writes. It was dropped. To end in bounded time, `stat` would have to stop the writers.

**Test.** The case `overlapping_writes_interleave`.

**Evidence from the source of Linux 7.3-rc7.** `fuse_write_in` has the offset and the length of its own request only, so the last request of a call looks like any other, and `fuse_direct_io` sends nothing when the call ends.
That rules out atomicity for a call of several requests. It proves nothing about one request across stripe units. POSIX requires atomicity of both.

## Attempt for one request

In commit a72cc364, a write takes an exclusive range lock at the metadata leader, and releases it in the background. With `STRIPEFS_WRITE_ORDER=lock-spanning` only the requests
that span units do, which are 1.1% of the 47,008-byte records in units of 4 MiB. With `lock-all` every write does.

| | No lock | `lock-spanning` | `lock-all` |
|---|---|---|---|
| `overlapping_writes_interleave` | `ba` | `bb` | Not run |
| The same, but the second mount writes each unit in a call of its own | Not run | `ba` | `bb` |
| A write across units, 2 s after the metadata majority is killed | Returns | Waits after 10 s | Waits after 10 s |
| `drain-small`, MiB/s in three alternating rounds | 255, 299, 317 | 226, 274, 297 | 113, 122, 120 |

The benchmark had `TOTAL_SIZE=512M`, a release build without LTO, all nodes on four CPUs of a busy machine, and its data in tmpfs.

Locks for the spanning requests cost 6 to 11% and pass the case, but give no atomicity: writes within one unit still land between the pieces. Locks for all writes cost 56 to 62%, and reads would need them too.
Both stop writes during a metadata outage, in which I/O to open files must continue. The commit was reverted.

A two-phase commit at the units' primaries would avoid the leader, and was not built. A prepared piece would have to block reads and writes of its range, also while its client is dead or the other unit is unreachable.
Calls of several requests would interleave all the same.
