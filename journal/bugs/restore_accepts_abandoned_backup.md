# `restore_accepts_abandoned_backup`

**Found by.** An independent tester (a model).

**How it showed.** Lost data, several faults: after a repeated restore, a later restore from the tier takes a backup of the abandoned first restore, and drops fsynced files with exit status 0

Sequence: restore from B0; that cluster writes B1 to the tier; the operator repeats the restore from B0, as docs/operator/recovery.md permits;
programs write; the metadata is lost again before the next backup; `metadata restore TIER` selects B1, the newest.
The new file is neither listed nor in /lost+found. `fsck` calls its replicas orphaned and advises `fsck --repair`.
The script writes B1 with `metadata backup tier`. By the source the leader does so too, and the repeated restore's cluster then waits
up to an hour, because the tier's newest backup is recent (metadata/src/service/backups.rs, `write_backup_if_due`).
In one random run, a file that was empty in B1 came back under its own name with 0 of its 600,000 fsynced bytes, also unlisted with exit status 0.

Promise: O2, O3, B1.
Frequency: 3 of 3; the control passes. It takes a repetition that skips fewer IDs than the first restore, a chance of 1/2, so the script
repeats until that holds (about 45 s, sometimes more). 7b16ad1 has it too.

Cause (from the source): each restore skips a random 2^36 to 2^37 IDs (metadata/src/restore/mod.rs:192), so the second cluster's IDs can lie
below the counters in B1. restore/files.rs:101-107 then takes its files for deleted before the backup, and :82 its replicas for garbage.
Nothing identifies the restore to which a backup or a disk belongs.

Elsewhere: restore/mod.rs:167 (`is_retired`) makes the same comparison for archive copies (not seen).

**Fix.** Each restore appends its first epoch and its backup to the state's `RestoreAncestry`. Servers get that at their registration and store it
on each disk. A restore refuses a backup whose cluster precedes the disks' cluster without being its ancestor, and names the right backup.
The later restore may itself have been the mistake, so the backup's own path is still accepted, with a warning and exit status 3.
File IDs now skip as far as the other IDs, which already lay above those of the earlier restore, so the later files then reach `/lost+found`.

**Test.** `the_backup_of_an_abandoned_restore_is_used_only_by_its_own_path`

**Cost.** A new row, and a field in registrations and disk labels. Only the last 16 restores are known, and none that 0.3.0 has run.
