# An unsynced store replaced another mount's later write

**Found by** the project's own review, and reproduced by an independent tester (a model).

**Symptom.** A mount that was cut off stored a byte through a mapping. Another mount overwrote it and called `fsync`. When the link
returned, the older store replaced that write.

**Cause.** A writer waits only 1 s for the write-back of older stores, and nothing fenced a write-back that came later.

**Fix.** A write-back that may be late reads the range, compares it with the content from which its pages were filled, and writes
conditionally. A run of stored bytes in which another client has changed anything is discarded, and `msync`, `fsync` and `close` report `EIO`.
A write-back may be late if the lease has expired since its pages were read, if an earlier worker has read them, or if the primary
refuses it. The primary does that for 7.5 s after an overwrite whose writer got no acknowledgement, which covers a holder that still
has its lease, and attempts that are already on their way.

| Option | Why not |
|---|---|
| The writer waits for the lease's expiry before its commit | A failover could no longer overlap with that wait, and both together exceed 5 s. |
| Compare every write-back | Three round trips each, and no erasure coding. |
| Discard single bytes instead of runs | A later write that leaves some bytes equal would be mixed with the store. |
| Discard without an error | On a stopped mount a store can follow the other write, and looks the same. |

**Second fix.** The comparison misses a write that leaves a whole run as it was before the store. So the primary keeps its last 1,024 writes and punches
in memory, each with its client and time, and a late write-back asks for those in its range (`ListOverwrites`, after the finalization). It discards the runs that
another client has overwritten since their page was filled. For a predecessor's pages it uses that worker's lease deadline. Write-backs are not logged, since a merged one
renews the bytes between its runs. A write with an unacknowledged recall keeps its replica in memory for an hour.

| Option | Why not |
|---|---|
| Compare the extents' sequences with the fill's (not built) | Each fill needs another request. An extent does not name its writer, and a merged write-back renews the bytes between its runs, so correct stores would be discarded. |
| Log only the writes with an unacknowledged recall (not built) | A write after the end of the lease recalls nothing. |

**What remains.** The log loses a write after 1,024 later ones, when the primary changes or restarts, and in a restripe. It loses a write after the lease's end when
the idle replica is unloaded, after 10 s. Then only the bytes are compared (`late_store_replaces_equal_write`).

**Failed attempt.** The primary reported the whole range as overwritten at the time from which its log is complete. That case then passed. But a stopped mount
lost its store, with `EIO`, in 3 of 3 runs in which the other mount wrote 1,100 times to another page; without the change in 0 of 3. Each pause of a mount beside a busy writer would
thus lose stores that nobody has overwritten, to protect the rare write of the very same bytes.

**Tests.** `page_leases::a_late_write_back_keeps_a_later_write_and_reports_the_discarded_store`, `page_leases::a_late_write_back_keeps_a_later_write_of_the_original_bytes`.

**Cost.** A late write-back takes four round trips and is stored as whole copies. The log takes up to 56 KiB for each loaded replica.

**Evidence from the source of Linux 7.3-rc7.** A store to a writable page enters no kernel code, and a write-back carries whole pages. So the mount cannot know whether the store came before or after the other mount's write.
If that write leaves the old bytes, "the write, then the store" explains the result, unless the two programs have synchronized without `msync`. NFS does less: `nfs_vm_page_mkwrite` (`fs/nfs/file.c`)
marks the whole page as written, so its write-back replaces every byte that another client has written there.
