# A stopped or dead mount showed old bytes

**Found by** the project's own audit, and reproduced by an independent tester (a model).

**Symptom.** With the supervisor and the worker both stopped or killed, a mapping kept its bytes after another mount's write had returned.

**Cause.** Only a worker dropped pages.

**Fix.** The cleaner reads the lease deadline and the files with pages from the shared memory. It drops those pages 0.2 s after a deadline that no
worker has replaced, and when the supervisor dies.

An invalidation stops at the first dirty or locked page, so at first the later pages stayed. The cleaner now divides each range that is still blocked after
10 ms into 16, down to single pages. A thread that waits for a dirty page keeps it locked and unmapped, so a load from it waits.
A reviewer exhausted the threads with 96 files (`stopped_mount_with_many_files_shows_old_bytes`), since each took 12 divisions. The first parts now grow geometrically.

**What remains.** At most 1,024 such threads run, so with hundreds of dirty pages some others stay. `sendfile` of a dirty page takes no lock, and the size stays as it was.

Under systemd the cleaner moves to a scope of its own, so a frozen unit or session does not stop it. It asks systemd for that, because systemd must be the only writer of its control groups.
A container's control group contains everything that the mount can create.

**Why the rest has no fix.** A load from a mapped page enters no kernel code, and FUSE has no expiry for pages: of the cases in `fuse_notify` (`fs/fuse/notify.c` in Linux 7.3-rc7), each needs a write to the device.
So all pages stay if the cleaner is stopped too, unless other mounts' writes wait without a limit for a mount that may be dead. A timer in the kernel was tried instead: an
`io_uring` timeout with a linked write. In a stopped process that write ran only after SIGCONT, also with `IORING_SETUP_SQPOLL`.

**Test.** `mappings::stopped_and_killed_mounts_keep_no_pages_after_a_remote_write`, `blocked_pages::stopped_mount_drops_the_pages_after_dirty_ones`.

**Cost.** On a dead mount, the next access to a mapping gives `SIGBUS`, also that of a running executable.
