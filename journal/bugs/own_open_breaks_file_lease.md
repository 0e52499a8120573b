# The mount's own open breaks a write lease (open)

**Found by.** An independent tester (a model).

**How it showed.** The only user of a mapped file had an `F_SETLEASE` write lease, and got SIGIO when it released a lock, in 3 of 3 runs. 0.3.0 does not have this bug.

**Cause.** The worker opens the file to call `sync_file_range`, and every open breaks a write lease. By the source, a truncate, `futimens`, `SEEK_DATA` and a long write-back do so too.

**Failed attempt.** cb944009 looked for a lease in `/proc`, and wrote back a leased file by an invalidation, which stores one page per round trip.
An independent tester (a model) showed that the recall of 128 MiB then outlasts another mount's wait: after its punch, 1 to 10 MB of earlier stores reappeared.
An `O_PATH` descriptor also hid the lease from that check. The change is reverted.

**Other options.**

| Option | Why not |
|---|---|
| Write back by an invalidation, as 0.3.0 does | It drops pinned pages, which [loses data](read_into_mapping_loses_data.md). |
| Keep the worker's descriptor open | `F_SETLEASE` would then always fail with `EAGAIN`. |

**Test.** The expected-failure test `own_open_breaks_file_lease`.

**Rejected attempt.** The reproducer passed with [a backing inode](../backing-inode.md), which had other wrong answers.
