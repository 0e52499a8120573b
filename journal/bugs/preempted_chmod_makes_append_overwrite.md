# A preempted `chmod` of a closed file made an append overwrite data

**Found by** an independent tester (a model).

**Symptom.** The kernel kept an old size for good, so `sendfile` ended early and `RWF_APPEND` overwrote a synced record.

**Cause.** The mount forgot the forced reply of a closed file, and the reply undid the next open's update.

**Fix.** The record lasts until its evidence or the inode's eviction, and the first open waits for it. See invariant 2 of [unapplied replies](../unapplied-replies.md).
Invariant 0 alone ended the loss, but not the early end.

**Test.** `late_replies::late_reply_to_a_chmod_undoes_no_remote_extension`, `forced_reply_of_a_closed_file_delays_its_open_also_in_the_next_worker`.

**Cost.** One lock call for an open that follows another thread's `chmod` while the kernel keeps the inode.
