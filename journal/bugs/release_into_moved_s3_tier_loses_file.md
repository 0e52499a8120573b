# A release into a bucket whose objects had been moved lost the file

**Found by** an independent tester (a model).

**Symptom.** Between the move of an S3 tier's objects and `tier configure`, a file was archived and released in the old location. Afterwards it gave `EIO`, as did reads of moved files meanwhile.

**Cause.** The check before each write, deletion and "missing" verdict listed an empty prefix, which succeeds in any bucket.

**Fix.** That check reads the marker, for S3 and directories alike, and `Tier` has no check of its own any more. See [the tier's identity](../tier-identity.md).

**Test.** `archive::tier_changes::jobs_and_reads_wait_while_the_objects_are_moved_away`.

**Cost.** A read replaces a listing or a `stat`. A tier whose marker was deleted accepts no upload.
