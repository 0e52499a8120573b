# A repeated restore ignored a repaired manifest update

**Found by.** An independent tester (a model), as a regression of the fix for [`upgrade_keeps_stale_manifests`](upgrade_keeps_stale_manifests.md).

**How it showed.** A restore reported a corrupt update of a truncated released file. After the update's repair, a second restore exited with 0 and kept the size from before the truncate.

**Cause.** The first restored cluster queued all existing copies, and wrote that size with a higher generation.

**Fix.** A file without objects continues in a new branch if a manifest or update of it is unreadable, so nothing queues it.

**Second fix.** A `chmod`, `chown` or new striping between the two restores still recorded the earlier size, in the new branch. The tier now keeps
the last update of each earlier branch. A copy's valid length never grows within one history, so a smaller one in an earlier branch shows a
missed truncate. The repeated restore applies it, and queues the manifest's update. A file that was written in between keeps that content.

**What remains.** A missed extension or striping leaves no such proof. Taking another size for one was tried: a reviewer (a model) showed that
this undid a later truncate back to the copy's size.

**Tests.** `a_released_file_with_an_unreadable_update_continues_in_a_new_branch`, which failed with the first fix disabled, and
`a_repeated_restore_applies_a_repaired_truncate_although_the_mode_has_changed`, which got 2,049 bytes instead of 1,024 without the second fix.

**Cost.** One small object for each earlier branch of a copy.
