# The mount's own open breaks a write lease (fixed in part)

**Found by.** An independent tester (a model).

**How it showed.** The only user of a mapped file had an `F_SETLEASE` write lease, and got SIGIO when it released a lock, in 3 of 3 runs. 0.3.0 does not have this bug.

**Cause.** The worker opens the file to call `sync_file_range`, and every open breaks a write lease. By the source, a truncate, `futimens`, `SEEK_DATA` and a long write-back do so too.

**Fix.** Before it opens a file that has only one handle, the worker looks for a lease in the opener's `fdinfo`, or else in `/proc/locks`.
It writes back a leased file by an invalidation, as it did after the failed open.

| Option | Why not |
|---|---|
| Always write back by an invalidation, as 0.3.0 does | It drops pinned pages, which [loses data](bug-read_into_mapping_loses_data.md). |
| Keep the worker's descriptor open | `F_SETLEASE` would then always fail with `EAGAIN`. |

**What remains.** `/proc` omits the leases of processes outside its PID namespace (`file_lease_outside_pid_namespace_is_broken`).
By the source, a lease that is taken between the check and the open is broken too.

**Test.** `write_backs::unlock_writes_back_stores_without_breaking_a_file_lease`.

**Cost.** Each such write-back inspects up to 256 descriptors. If the file is not among them, it reads `/proc/locks`, which took 17 to 32 ms after a pause and otherwise under 1 ms.
