# A preempted write hid another mount's write

**Found by** an independent tester (a model).

**Symptom.** In 15 to 18 of 20 rounds, `sendfile` returned nothing for a synced page below the end of a local write whose thread had not run yet.

**Cause.** The mount had recorded the new size, which the kernel gets only when that thread wakes.

**Fix.** The mount raises the kernel's size by a notification before the reply, and only that raises its lower bound. See invariant 1 of [unapplied replies](../unapplied-replies.md).

**Test.** `late_replies::write_between_two_requests_hides_no_remote_write`, `size_rises_only_with_a_completed_raise`.

**Cost.** Three notifications for each extending request, unless the size is inflated.
