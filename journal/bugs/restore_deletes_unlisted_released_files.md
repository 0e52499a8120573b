# A metadata restore deleted the released files that a listing omitted

**Found by.** An independent tester (a model), on a mock of S3.

**Symptom.** A service with only version 1 of `ListObjects`, or one reply with status 200 and an `Error` document, made a restore exit with 0 and delete 100 of 1,100 files, or all.

**Cause.** `object_store` takes any XML document for a listing, and a page without a continuation token for the last one. The restore took a copy's absence from the listing for its deletion.

**Fix.** The HTTP client fails both replies, which also protects `tier extract`. The restore requests the manifest of each copy of the backup that the listing lacks, and fails if it exists.

A well-formed listing that lags omits the newest copies. Their IDs are consecutive, so the restore also requests the 64 IDs on each side of the last known one.

**What remains.** A listing that omits only other copies that are newer than the backup, since nothing names those. Requesting every ID since the backup has no end, because a restore leaves a gap.

**Tests.** `an_incomplete_listing_with_status_200_fails`, `a_listing_that_omits_a_copy_deletes_no_file`, `a_listing_that_omits_a_copy_newer_than_the_backup_deletes_no_file`.

**Cost.** Four requests for each copy that was deleted since the backup, and for up to 128 others. A service without `ListObjectsV2` fails each listing of over one page.
