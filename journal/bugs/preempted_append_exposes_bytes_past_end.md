# A preempted append exposed zeros past the file's end

**Found by** an independent tester (a model).

**Symptom.** After another mount's truncate and the append had both returned, `sendfile` copied 4,096 bytes of a file of 1,000.

**Cause.** The truncate was acknowledged 100 ms after the append's reply, which then raised the size over a cached short page.

**Fix.** The refresh still overtakes that reply, but the acknowledgement waits for its evidence and a second refresh, unless another write is running. See invariant 2 of [unapplied replies](../unapplied-replies.md).

**Test.** `truncate_is_acknowledged_after_an_overtaken_write_has_returned_unless_another_is_running`.
