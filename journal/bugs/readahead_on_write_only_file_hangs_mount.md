# A read-ahead on a write-only descriptor deadlocked the worker

**Found by** an independent tester (a model), in the first version of [the evidence for replies](../unapplied-replies.md).

**Symptom.** `posix_fadvise` beside appends stopped the mount, until the supervisor killed its worker.

**Cause.** Without a readable handle, the early raise ran inline and under the state's mutex, on the wrong guess that no page can be locked then. `POSIX_FADV_WILLNEED` reads through any handle.

**Fix.** Each raise runs on a notification thread.

**Test.** `late_replies::read_ahead_through_a_write_only_descriptor_blocks_no_append`.

**Cost.** An `O_WRONLY` writer pays as much for each extension as one with `O_RDWR`.
