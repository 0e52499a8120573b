# A long write hid another mount's write

**Found by** an independent tester (a model).

**Symptom.** While a call waited between two requests, `sendfile` returned nothing for synced bytes below its stored end.

**Cause.** The kernel raises its size once for each call, and the mount assumed that it does so for each reply.

**Fix.** The mount raises the kernel's size by a notification before the reply, and only that raises its lower bound. See invariant 1 of [unapplied replies](../unapplied-replies.md).

**Test.** `late_replies::kernel_has_the_size_of_a_write_whose_thread_has_not_run_since_its_reply`, `size_rises_only_with_a_completed_raise`.
