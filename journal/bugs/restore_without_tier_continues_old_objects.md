# A restore continues objects that an earlier one has left behind

**Found by.** The simulator, with `--restore --seed 9` at commit 252bc459. Seeds 400 to 3,999 of that commit then had eight more failures.

**Symptom.** The third restore of one backup, without the tier, reports a coded file as `rebuilt`, but a read returns wrong bytes.

**Wrong guess.** By reading, the decision table was at fault, because it takes current objects as proof although the tier may hide a copy. The trace
showed that the objects should not have counted as current.

| Seeds | Result | Cause | Fix |
|---|---|---|---|
| 9, 3705 | Old or empty content, not listed | A restore does not reference the source of a finished fill, or a replica that has never been a member, so nothing deletes them. Once the file's later objects were deleted, their label was the newest, and had those objects as not created yet. | If no object of the layout has a history, and every replica precedes the last restore, the file is `outdated`. |
| 3525 | An unlinked file returns with old content, not listed | A server crashed just after it had activated a migration's write set. That explained every absent member as not created yet. | An object with committed entries needs a second replica for that explanation, or a lost server. |
| 3111 | An intact file is `damaged` after the loss of one server | A former member's tail had overwritten a freed codeword, and only the members' overwrites counted. | Its overwrite counts if the newest history has that version. |
| 1452, 2105, 3129, 3735 | An intact file stays `damaged` in a restore with all disks | The placeholder targets of two earlier restores counted as absent disks. | The summary on the disks shows them as empty. |
| 2696 | An intact file is `outdated` | A returned disk had a later object whose first activation had not ended. | Such an object has committed nothing, and is ignored. |

Each fix has a unit test in `restore/tests.rs` that fails without it. The first fix can also list a file whose first write had not returned, which the model now permits
for `outdated` as for `damaged`. With that, 1 of 3,000 seeds fails, against 8 of 3,600.

## Open

That seed is like 1452, but an earlier round seems to have lost a server for good. Its targets are absent, and nothing on the other disks says whether they were lost
before the objects were allocated. A replica that was fenced but never activated is no proof either, since a failover may have replaced it. The file is listed.
