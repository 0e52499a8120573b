# A restore lost a `mirror extend` that 0.3.0 had made

**Found by.** Independent testers (models).

**How it showed.** Under 0.3.0, a backup was followed by `mirror extend` of a released file. After the upgrade, a restore from that backup gave the
file two copies instead of three, and exited with 0.

**Cause.** 0.3.0 changed the count without a new generation. The label that the upgrade wrote had the new count, but was not newer than the backup.

**Fix.** A backup without the manifest queue precedes every label, so a label of the same generation supplies a released file's striping.

**Test.** `a_label_of_the_same_generation_is_newer_than_a_backup_without_the_manifest_queue`, which failed with the fix disabled.
The steps above, with the binary of 0.3.0, now give three copies.

**Cost.** None.

**No fix is possible** for what 0.3.0 recorded on no server and in no tier: that count before the upgraded cluster has run, and a file that it
truncated to 0 and restriped. The restore listed the latter as `deleted`, because it has no object. A backup after the upgrade has both.
