# A waiting write stalled each page fault in its range

**Found by** an independent tester (a model). It was a regression of [the wait for running overwrites](../running-overwrites.md).

**Symptom.** A write waited for a spare failure domain. Each read-ahead of that mount's writable mapping in its range took 3.5 s.

**Cause.** The timeout counted from the start of the read.

**Fix.** It counts from the start of the write, as at the primary.

**Test.** Only the finder's script.
