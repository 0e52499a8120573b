# A repeated restore keeps the stale history that the first one has continued

**Found by.** An independent tester (a model), in 2 of 500 seeds with `--restore`, and then on real processes, also with 0.4.0.

**Symptom.** A file is changed while one member is down. A restore lacks both later members, and the cluster runs. A repeated restore has all servers, but
still lists the file. It was `outdated` on real processes. In the seeds it was `damaged`, and in the traced one a truncate had freed codewords of the stale replica.

**Cause.** The first restore activates the stale replica in a higher epoch. `find_objects` takes that for the newest history, and leaves the returned
replicas without a reference. They stay on their disks until `fsck --repair`.

**First fix.** If every object of the earlier label has forked, `select_branch` judges that label without the replicas that the later branch has used,
and selects it if the table finds it intact. No replica of the later branch remains, so its freezes and truncates do not matter. The file is listed
only if that branch has left its first generation, which every write and truncate does. With one object on real processes, 0.4.0 listed the file as `outdated`.
The fix listed nothing in 3 of 3 runs, and the run that read the file got the later content.

**Second fix.** With two objects, the same steps still gave `outdated`. The choice is now made for each object: a forked one gets its returned replicas,
and any other keeps those of the later branch, which has continued its last history. That has these hazards:

| An object that has not forked | Rule |
|---|---|
| Skips a pending truncate of the earlier label, because it has a later generation | The truncate cannot be repeated, since a label keeps it pending also after later writes. The file is listed, unless the object is no longer than the offset or a returned object was written after the truncate. |
| Was frozen by the later branch | The later branch stays, and the file is listed. |
| Has later members that are still absent | The file is listed if the missing disks can hide a write set. |
| Looks unforked because the returned writes are only in tails | A returned write set that shares no member with the branch, and has versions after the restore's start, has forked. |

If the later branch has written a forked object or truncated the file, both histories have acknowledged changes, and no content can have both. The later
one then stays, and the file is listed. The returned replicas stay on their disks.

On real processes with two objects, 0.4.0 listed the file and returned wrong content in 2 of 2 runs. The fix listed nothing and returned the exact content in 2 of 2.

The two seeds were not reproduced, since every change of the code changes what a seed does. [1,300 other seeds](../restore-decisions.md#what-the-simulator-found) had one
`damaged` outcome, with another cause.

**Tests.** `a_repeated_restore_replaces_a_stale_history_by_that_of_the_returned_replicas`, `a_repeated_restore_replaces_only_the_objects_that_have_forked`, and the three after it.
