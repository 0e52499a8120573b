# A mapping showed zeros long after a punch

**Found by** an independent tester (a model), in the first version of [the evidence for replies](../unapplied-replies.md).

**Symptom.** A second after a punch had returned, a read filled another mount's later write with zeros, beside a slow `rename`.

**Cause.** The mount sought the punch's evidence only at that read, and its lock call waited behind the `rename`.

**Fix.** The lock call starts when the punch arrives, so it queues ahead of later holders. A `setxattr` request counts as evidence too.

**Test.** `late_replies::mapping_has_a_remote_write_after_a_punch_during_a_slow_rename`.

**Cost.** One lock call for each punch.

**What remains.** A `rename` or `unlink` that queues for the lock between the punch and its lock call, and holds it for over 100 ms, has the same effect until it returns.
