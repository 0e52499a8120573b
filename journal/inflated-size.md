# When the kernel gets the inflated size

**Decision.** The size is true under a lease, and otherwise inflated. A size that is too small ends reads silently, and one that is too large only
misreports in `FIONREAD`, `AT_STATX_DONT_SYNC` and an append's position. Earlier versions preferred the true size for every reader and appender.

| Case, debug build on overloaded CPUs, one run each | Before | Now |
|---|---|---|
| [128 threads extend a file beside a read-only descriptor](bugs/K24_extending_writes_stall_beside_reader.md), longest write | Up to 17 s | 0.8 s |
| [16 appenders beside a reader with 200 ms of delay](bugs/appends_stall_beside_slow_idle_reader.md), longest append | 19 s | 2.5 s |
| [A first AIO read on a cut-off mount with an `O_APPEND` descriptor](bugs/K4_asynchronous_read_finds_old_end.md) | End of file | It waits. |
| [`sendfile` after that outage and a remote truncate](bugs/sendfile_after_outage_returns_zeros.md) | 7 to 14 of 16 files with zeros | None |

The values before are from those notes.

**Cost.** An append in such an outage gets a position above 2^62, or `SIGXFSZ` under `RLIMIT_FSIZE`, if the mount also has the file open for reading.

## A slow holder

A holder returns its lease for 30 s once consecutive size queries of over 0.1 s add up to 1 s. Each counts for at most 0.5 s, so one pause changes nothing.
Inflating at every remote extension was not built: it would make `FIONREAD` wrong for every follower of a log.

## A wrong guess

At first every reason for an inflation applied beside readers. `followed_file_keeps_its_permissions_and_local_positions` then failed: a single writer's first
write recalls its own mount, and a recall during a write counted as a second writer. That reason still yields to a reader.

## Pages

A file with cached pages keeps its true size, because the zeros in its last page would become content. Beside a shared mapping an inflation would gain nothing:
`fuse_dio_wr_exclusive_lock` serializes all writes while `FUSE_I_CACHE_IO_MODE` is set. Only [a backing inode](backing-inode.md) avoids that.

When the last handle that has read pages is closed, the mount calls `POSIX_FADV_DONTNEED`, and inflates again if `cachestat` then counts no page. Otherwise one look
at a checkpoint would serialize the rest of it. An invalidation was not used, because it also drops pages that another handle has [mapped and pinned](bugs/read_into_mapping_loses_data.md).
