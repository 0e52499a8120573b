# A write that waited for a limit hid another mount's write

**Found by** an independent tester (a model).

**Symptom.** `sendfile` returned nothing and a mapping gave `SIGBUS` for synced bytes below the end of that write.

**Cause.** The mount had recorded the new size, which the kernel gets only with the reply.

**Fix.** The mount raises the kernel's size by a notification before the reply, and only that raises its lower bound. See invariant 1 of [unapplied replies](../unapplied-replies.md).

**Test.** `late_replies::write_between_two_requests_hides_no_remote_write`, `size_rises_only_with_a_completed_raise`.
