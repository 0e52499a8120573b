# `sendfile` can return zeros in the last page (open)

**Found by** the project's own review of the kernel's source. It needs full preemption, which the test machine has off, so it was not reproduced.
Twelve readers, eight of them with `SCHED_IDLE`, made 4 million calls beside 3,376 extending writes. None returned a zero, and the longest took 0.21 s.

**Cause.** `filemap_splice_read` takes the last page without its lock (mm/filemap.c:2938 in Linux 6.12), and reads the size afterwards (2950).
If a whole extending write runs in between, the page's zeros after the old end count as content.

These fixes were worked out against the source, and none was built:

| Option | Why it fails |
|---|---|
| Store the new bytes in the old page before the size rises | `fuse_direct_io` removes the page before it sends a local write, so `fuse_notify_store` finds another one. For a remote write, `fuse_notify_store` raises the size before it copies. |
| Make `sendfile` read directly | `fuse_splice_read` calls `filemap_splice_read` despite `FOPEN_DIRECT_IO`. Only the program's own `O_DIRECT` avoids it. |
| Delay the new size until running calls have ended | A call that finds its pages cached sends no request, so the mount does not know of it. |

The kernel's commit "fuse: fall back to copy_splice_read() on FOPEN_DIRECT_IO", which was also sent to the stable series 6.12 and 6.18, makes these calls read directly. That should end this bug and
[the waiting read beside `sendfile`](read_hangs_without_spare_domain.md). No such kernel was tested.

The rare `EIO` beside a delayed punch or copy stays too. It [takes the place of zeros](../parked-reads.md#what-remains).

**Which kernels have that commit.** Debian's 6.12.124 has it. In its 6.1 and 7.3-rc7, `splice_read` of FUSE still reads the page cache.
