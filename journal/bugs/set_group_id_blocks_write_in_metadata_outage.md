# After `chmod g+s`, a non-member's write waits for a metadata majority

**Found by.** An independent tester (a model).

**Symptom.** A user outside a file's group had it open. After `chmod 2666` and the loss of the majority, that user's next write waited for the whole outage.

**Cause.** That write now [clears the bit](write_keeps_set_group_id_without_execute.md) before it returns, which is a change of the metadata.

**Kept as that fix's cost.** The write cannot both continue and clear the bit. A write that clears a set-user-ID bit waits in the same way.
