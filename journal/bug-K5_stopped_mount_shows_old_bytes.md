# A stopped or dead mount showed old bytes

**Found by** the project's own audit, and reproduced by an independent tester (a model).

**Symptom.** With the supervisor and the worker both stopped or killed, a mapping kept its bytes after another mount's write had returned.

**Cause.** Only a worker dropped pages.

**Fix.** The cleaner reads the lease deadline and the files with pages from the shared memory. It drops those pages 0.2 s after a deadline that no
worker has replaced, and when the supervisor dies.

**What remains.** The kernel has no expiry for pages, so they stay if the cleaner is stopped too, as in a frozen control group. While no worker runs,
an invalidation stops at the first dirty or locked page of a file, and the size stays as it was.

**Test.** `mappings::stopped_and_killed_mounts_keep_no_pages_after_a_remote_write`.

**Cost.** On a dead mount, the next access to a mapping gives `SIGBUS`, also that of a running executable.
