# A repeated restore ignored a repaired manifest update

**Found by.** An independent tester (a model), as a regression of the fix for [`upgrade_keeps_stale_manifests`](bug-upgrade_keeps_stale_manifests.md).

**How it showed.** A restore reported a corrupt update of a truncated released file. After the update's repair, a second restore exited with 0 and kept the size from before the truncate.

**Cause.** The first restored cluster queued all existing copies, and wrote that size with a higher generation.

**Fix.** A file without objects continues in a new branch if a manifest or update of it is unreadable, so nothing queues it.

**What remains.** By the source, a `chmod`, `chown` or new striping of that file between the two restores still records its earlier size.

**Test.** `a_released_file_with_an_unreadable_update_continues_in_a_new_branch`.

**Cost.** None.
