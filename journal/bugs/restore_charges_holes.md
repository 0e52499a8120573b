# `restore_charges_holes`

**Found by.** An independent tester (a model).

**How it showed.** Wrong answer, one fault: after a metadata restore, a sparse released file that was truncated since the backup is charged for its holes, and a write within the quota gets EDQUOT

The file has 1 MiB of data, and `st_blocks` shows that before the restore. Afterwards it shows 41 MiB (still after 10 s), and a write of
1 MiB under a 30 MiB quota fails.

Promise: S6 (no holes are charged), T2, O2.
Frequency: 3 of 3; the control passes. 7b16ad1 fails the set-up, because `st_blocks` is already wrong before the restore.

Cause (from the source): controller-state/src/restore/copies.rs:56 sets `stored_bytes.min(length)`. Only `measure_truncated_backing`
(controller/src/archive/manifests.rs) corrects that estimate, for files in `PENDING_MANIFESTS`, to which the restore adds none.

Elsewhere: by the source, the upgrade does not queue the files that 7b16ad1 has truncated either (see upgrade_keeps_stale_manifests).

**Fix.** The restore maps the valid part of each truncated copy. If that read fails, it charges the copy's data, up to the valid length.

**Test.** `the_holes_of_a_released_file_are_not_charged`

**Cost.** The restore reads the extent tables of truncated copies.
