# `corrupt_update_reverts_extract` (open)

**Found by.** An independent tester (a model).

**How it showed.** Wrong answer, one fault: with one bad byte in a manifest update, `tier extract` exits with 0 and returns truncated bytes and the old mode (644 instead of 600)

Promise: T11 (`extract` verifies, and keeps mode and owner), T8; docs/archive.md: owner, mode and size follow later changes.
Frequency: 3 of 3; the control passes. 7b16ad1 has no updates.

Cause (from the source): archive/src/updates.rs:42 (`result => Ok(result.ok())`) treats a checksum error like an absent update, even if no
other update exists. `update_manifest` has deleted the earlier ones, so the original manifest applies.

Elsewhere (from the source, not run): `metadata restore` uses the same `open_updated_copy`, so it would undo a truncate with exit status 0.
The same line also drops `ColdStorage`, so an update in Glacier is ignored.

**Fix.** Not fixed.

**Test.** None yet.
