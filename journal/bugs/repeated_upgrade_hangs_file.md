# An upgrade after a return to 0.5.0 hung a file

**Found by** an independent tester (a model), in the first version of [the evidence for replies](../unapplied-replies.md).

**Symptom.** After the workers of this release, 0.5.0 and this release again, `setxattr` of a file never returned.

**Cause.** 0.5.0 had kept the record of an old reply, whose marker was gone. The update waited for the lock call, which waited behind `setxattr`, which waited for the update.

**Fix.** A worker discards those records unless its direct predecessor has maintained them. If a marker may be lost, because its reply is restored or a `CREATE` has followed it, the update continues after one lease, and is repeated after the evidence.

**Test.** `records_are_discarded_if_a_worker_has_not_maintained_them`, `next_worker_waits_only_one_lease_for_a_marker_that_may_never_have_been_sent`.
