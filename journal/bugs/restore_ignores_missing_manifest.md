# A copy without its manifest counted as an unfinished upload

**Found by** an independent tester (a model).

**Symptom.** A file was released after the backup, and its manifest was lost. The restore reported it as `deleted`, or as `unchanged` and empty, with status 0.

**Cause.** An interrupted upload also has chunks and no manifest.

**Fix.** Every release writes an update of the manifest, and a copy with chunks and an update counts as unreadable. Doubting every copy without a manifest was rejected: an upload that runs at the loss is common, and would send every empty file to `lost+found`.

**Test.** `a_released_copy_that_has_lost_its_manifest_is_no_unfinished_upload`.

**Cost.** A listing, a write and two reads for each release. Files that 0.5.0 has released may have no update.
