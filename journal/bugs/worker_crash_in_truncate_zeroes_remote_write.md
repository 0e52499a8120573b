# A worker's crash in an extending truncate zeroed another mount's write

**Found by** an independent tester (a model).

**Symptom.** 100 synced bytes became zeros, and no call failed.

**Cause.** A held write-back had the kernel's zeros after the old size. Only the worker's memory had the bytes that replace them.

**Fix.** Those bytes are a record in the handover store from before the raise until the page is filled again. See invariant 3 of [unapplied replies](../unapplied-replies.md).

**Test.** `exposed_bytes::tests::zeros_after_the_offset_are_no_stores_until_the_next_fill`, which restores the record in a second store.
