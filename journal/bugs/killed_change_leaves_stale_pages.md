# A killed or failed change left old pages

**Found by** an independent tester (a model).

**Symptom.** After SIGKILL of a waiting write or truncate, the same mount's mappings and `sendfile` kept the old bytes, and a store of the old value
was lost.

**Cause.** Only a successful request invalidated pages, and a mount gets no recall of its own changes.

**Fix.** Every write, append, allocation, copy and truncate runs in `KernelInode::run_change`. After an error or a cancellation it waits for the
outcome, drops the range and updates the size before the reply.

**Test.** `mappings::killed_write_and_truncate_leave_no_old_pages`.

**Cost.** In an outage, such a reply takes up to 0.5 s longer.
