# An extending `fallocate` hid another mount's write

**Found by** an independent tester (a model).

**Symptom.** In 10% of the rounds, a mapping and `sendfile` had zeros in place of a write that had returned.

**Cause.** The caller zeroes the old last page in place if it finds a smaller size. The mount raised that size first only for writable mappings.

**Fix.** The mount raises the kernel's size by a notification before the reply, and only that raises its lower bound. See invariant 1 of [unapplied replies](../unapplied-replies.md).

**Test.** `size_rises_only_with_a_completed_raise`, `late_replies::allocation_hides_no_remote_write_after_the_old_size`.
