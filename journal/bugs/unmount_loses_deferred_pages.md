# `munmap` and `umount` returned before their pages were stored

**Found by** an independent tester (a model), in a review of [deferred write-backs](dirty_mapping_misses_remote_write.md).

**Symptom.** After `close`, stores, SIGHUP, `munmap` and `umount`, 8,163 of 8,192 pages were lost. Deferred pages also replaced a time that `futimens` had set
(`deferred_pages_replace_set_time`).

**Cause.** The mount answered the write-backs of each long invalidation before it stored them, and mistook those of a plain `munmap` for one. The worker
exited with its connection.

**First attempt.** The worker stored deferred pages before it exited. That stays, but `munmap` still returned early on a healthy cluster.

**Fix.** While a page has a lease, its write-back is answered only once it is stored. That includes the rest of a previous worker's lease. If pages arrive
one by one, the mount calls `sync_file_range` on the next 2,048 cached pages, so the invalidation finds those clean. A wrong guess now only writes pages back early.
The first version took the next 8 MiB, so a reviewer's `mmap` behind 40,000 distant pages took 13 s (`mmap_stalls_behind_distant_pages`); it now takes 2.3 s.
A change of the modification time writes back the older stores first.

| Seconds until the call has returned and the stores are synced, one run each on four busy cores | Deferral | Bulk write-back |
|---|---|---|
| `mmap`, 512 MiB dirty | 0.69 | 0.37 |
| Another mount's write, 512 MiB dirty | 0.96 | 0.34 |
| `mmap`, 12,288 separate dirty pages | 0.95 | 0.69 |
| SIGHUP and another mount's write, 12,288 separate dirty pages | 2.64 | 3.33 |

**`umount` waits.** The kernel sends a `fuse` mount no request for an unmount, so `umount.fuse.stripefs` asks the worker, through an attribute that needs no server. A wait before the unmount
would miss a `munmap` between the two. So the helper clones the mount, unmounts the original, and then waits through the clone (`helpers::umount_waits_for_deferred_pages`).

**What remains.** A page that has outlasted its lease is still deferred, and `munmap` then returns early. The kernel ties both waits to one flag:
`fuse_vma_close` (fs/fuse/file.c) waits only while a page is under write-back, and `invalidate_inode_pages2_range` (mm/truncate.c) cannot drop such a
page. One unanswered request for each file would keep `munmap` waiting, but its pages would show old bytes after another mount's write. Like POSIX, the
guarantees promise nothing for `munmap`, so coherence has priority.

`sync` and `syncfs` never wait for FUSE on Linux 7.3 (`SB_I_NO_DATA_INTEGRITY`), and send no request. With all servers stopped, `syncfs` took 0.3 ms on 0.3.0 too.

**Test.** `write_backs::munmap_returns_after_its_pages_are_stored`, `write_backs::invalidation_writes_back_many_pages_in_each_request`,
`write_backs::older_stores_keep_a_modification_time_that_was_set`, `mappings::unmount_loses_no_deferred_page`.

**Cost.** Setting the time of a mapped file takes as long as an `msync`. In an outage, the processes of a hard mount with deferred pages end only when it is
over, or by SIGKILL.

**Confirmed.** An independent reader (a model) checked in Linux 6.12 that `nfs_file_vm_ops` and `ext4_file_vm_ops` have no `close`, so `munmap` stores nothing there. `msync(2)` promises no write-back without that call.

**Open.** The expected-failure test `munmap_returns_in_outage` shows it. No byte that was written or synced is affected, and [semantics.md](../../docs/user/semantics.md) describes the behaviour.
