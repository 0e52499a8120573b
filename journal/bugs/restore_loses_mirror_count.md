# `restore_loses_mirror_count`

**Found by.** An independent tester (a model).

**How it showed.** Wrong answer, one fault: a metadata restore silently undoes `mirror extend` of a released file, so three copies become two

Promise: O2 (current striping); docs/operator/recovery.md: the leader updates the label "right after each change of a released file".
Frequency: 3 of 3; the control passes. 7b16ad1 gives the same result. This is a remainder of restore_loses_striping_of_released_file.

Cause (from the source): `set_copy_count` (controller-state/src/command/copies.rs:53) does not call `queue_manifest_update`. Only
`set_attributes`, `set_striping` and ACL changes do.

Elsewhere (seen in random runs): `mirror split` of a released file, and `migrate -c/-N` of a released file that was truncated to 0.

**Fix.** A new copy count, a restripe and a new placement of an archived file without objects queue the update of its manifest. The new copy
count also raises the generation, which orders the manifest against a backup.

**Test.** `a_released_file_keeps_its_new_copy_count`

**Cost.** One write to the tier for each such change.
