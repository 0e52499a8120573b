# A store beside an extending write was lost

**Found by** an independent tester (a model).

**Symptom.** A thread saw the new size in `fstat`, stored after the old one and unmapped the page. The store was lost despite `fsync`, in 89 of 90 rounds with the writer at nice 19.

**Cause.** The writer had not raised the kernel's size yet, so the write-back ended at the old one.

**Fix.** The mount raises the kernel's size by a notification before the reply, and only that raises its lower bound. See invariant 1 of [unapplied replies](../unapplied-replies.md).

**Test.** `late_replies::write_between_two_requests_hides_no_remote_write`, `size_rises_only_with_a_completed_raise`.
