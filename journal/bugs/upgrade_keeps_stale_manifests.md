# `upgrade_keeps_stale_manifests`

**Found by.** An independent tester (a model).

**How it showed.** Wrong answer, plain use: after the upgrade, `tier extract` still returns the size and mode from before a truncate or chmod that 7b16ad1 made

A released file of 1 MiB with mode 600 is extracted with 2 MiB and mode 644, with exit status 0, 12 s after the upgraded cluster is ready.
CHANGELOG.md names no step or limit for this. In a random run the same held for `chown`, and a restore from a backup of 7b16ad1 undid
10 such truncates without listing them, although the upgraded cluster had run in between. A backup from after the upgrade avoids that part.

Promise: T11; docs/operator/archive.md: "The owner and the mode follow later changes, as does the size of a released file".
Frequency: 3 of 3; the control passes. 7b16ad1 alone has it too: this is the remainder of extract_ignores_truncate and
extract_exposes_private_files for existing copies. The script needs the old binary ($STRIPEFS_OLD_BINARY).

Cause (from the source): `ManifestQueueChange::Enable` (controller-state/src/command/manifests.rs) only creates the counter. Nothing queues
the files that already have a copy.

Elsewhere: the correction of `st_blocks` (`measure_truncated_backing`) depends on the same queue.

**Fix.** `Enable` starts a scan of the existing copies, whose cursor is in the replicated state. The leader queues 1,024 files before each
pass over the queue. It omits a file that a metadata restore has reported as outdated or damaged, as that restore does.

**Test.** `data_directory_of_every_release_opens_with_all_its_bytes_and_converts_online` waits for an update of each old manifest. After a
truncate and `chmod` by 7b16ad1's binary and an upgrade, the file was extracted with 1 MiB and mode 600.
With the scan disabled, that wait timed out.

**Cost.** One small object for each existing copy, once. Until its turn, a copy keeps the old values.
