# A long write hid another mount's write

**Found by** an independent tester (a model).

**Symptom.** While a call waited between two requests, `sendfile` returned nothing for synced bytes below its stored end.

**Cause.** The kernel raises its size once for each call, and the mount assumed that it does so for each reply.

**Fix.** The mount raises the kernel's size by a notification before the reply, and only that raises its lower bound. See invariant 1 of [unapplied replies](../unapplied-replies.md).

**Test.** `late_replies::write_between_two_requests_hides_no_remote_write`, `size_rises_only_with_a_completed_raise`.
