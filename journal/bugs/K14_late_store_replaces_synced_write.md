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

**What remains.** A later write that leaves a whole run exactly as it was before the store is not detected (`late_store_replaces_equal_write`). A comparison of
the extents' sequences was examined and not built. An extent does not name its writer, and a merged write-back renews the bytes between its runs, so correct stores would be discarded.

**Test.** `page_leases::a_late_write_back_keeps_a_later_write_and_reports_the_discarded_store`.

**Cost.** A late write-back takes three round trips and is stored as whole copies. The wire format has changed.

**Evidence from the source of Linux 7.3-rc7.** A store to a writable page enters no kernel code, and a write-back carries whole pages. So the mount cannot know whether the store came before or after the other mount's write.
If that write leaves the old bytes, "the write, then the store" explains the result, unless the two programs have synchronized without `msync`. NFS does less: `nfs_vm_page_mkwrite` (`fs/nfs/file.c`)
marks the whole page as written, so its write-back replaces every byte that another client has written there.
