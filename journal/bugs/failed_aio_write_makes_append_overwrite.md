# An append overwrote data after a failed asynchronous write

**Found by** an independent tester (a model).

**Symptom.** An extending AIO write failed in its second request. `sendfile` then missed another mount's record, and `RWF_APPEND` overwrote it.

**Cause.** The kernel raises no size if any request fails, but the mount had recorded the first one.

**Fix.** The mount raises the kernel's size by a notification before the reply, and only that raises its lower bound. See invariant 1 of [unapplied replies](../unapplied-replies.md).
Independently, a write is taken for an overwrite only below a measured size (invariant 0).

**Test.** `late_replies::append_after_a_failed_asynchronous_write_overwrites_nothing`, `measurement_reveals_an_append_at_a_size_that_the_state_has_missed`.
