# Each `chmod` kept memory in the worker

**Found by** an independent tester (a model), in the first version of [the evidence for replies](../unapplied-replies.md).

**Symptom.** The worker kept 3.2 KB for each closed file whose mode was changed, until the kernel evicted its inode.

**Cause.** Only `FORGET` or a release ended the record of a closed file's reply, on the wrong guess that the kernel evicts an unused inode at once.

**Fix.** A thread's next forced request or its exit is evidence for its previous one, so one record remains for each thread.

**Test.** `late_replies::worker_keeps_one_reply_for_a_thread_that_changes_many_closed_files`.

**What remains.** The records of callers outside the mount's PID namespace last until `FORGET`.
