# `corrupt_update_reverts_extract`

**Found by.** An independent tester (a model).

**How it showed.** Wrong answer, one fault: with one bad byte in a manifest update, `tier extract` exits with 0 and returns truncated bytes and the old mode (644 instead of 600)

Promise: T11 (`extract` verifies, and keeps mode and owner), T8; docs/operator/archive.md: owner, mode and size follow later changes.
Frequency: 3 of 3; the control passes. 7b16ad1 has no updates.

Cause (from the source): archive/src/updates.rs:42 (`result => Ok(result.ok())`) treats a checksum error like an absent update, even if no
other update exists. `update_manifest` has deleted the earlier ones, so the original manifest applies.

Elsewhere (from the source, not run): `metadata restore` uses the same `open_updated_copy`, so it would undo a truncate with exit status 0.
The same line also drops `ColdStorage`, so an update in Glacier is ignored.

**Fix.** Only an absent update is skipped. A corrupt, cold or unknown one fails `tier list` and `tier extract` for its copy, with its key.
`metadata restore` keeps the file, names the update and exits with 3. A later update leaves the unreadable one in place unless it has all
fields, as that of a repeated `archive` has. A write that does not read back is repeated under the same key.

**Test.** `a_corrupt_update_is_an_error_until_an_update_with_all_fields_replaces_it` and
`a_corrupt_update_fails_the_extraction_and_is_reported_by_the_restore`.

**Cost.** Such a copy cannot be extracted until the file is archived again or the update is deleted. An update that has vanished is still not noticed.
