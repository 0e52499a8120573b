# An append overwrote data after a killed write

**Found by** an independent tester (a model).

**Symptom.** A process was killed while its extending write waited for a job limit. `RWF_APPEND` then overwrote another mount's synced bytes.

**Cause.** The reply was `EINTR`, so the kernel kept its size, but the mount had recorded the extension.

**Fix.** The mount raises the kernel's size by a notification before the reply, and only that raises its lower bound. See invariant 1 of [unapplied replies](../unapplied-replies.md). Invariant 0 alone also ended the loss.

**Test.** `late_replies::append_after_a_failed_asynchronous_write_overwrites_nothing`, `measurement_reveals_an_append_at_a_size_that_the_state_has_missed`.
