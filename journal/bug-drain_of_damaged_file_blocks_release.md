# The drain of a damaged file delays the release that recovers it (open)

**Found by.** An independent tester (a model).

**How it showed.** An archived file had one block that was bad in both copies, and one of its servers was drained. `release` took 55 s, and
reads gave `EIO` meanwhile. It also waited for over 20 s beside `migrate`, and beside a second restripe behind a blocked fill. By the
source, it then waits until that restripe is cancelled.

**Cause.** `crates/controller/src/reconciler/archive.rs` lets a release proceed beside a damaged file's fill, but not beside
`record.migration`.

**Fix.** Not fixed.

**Test.** The expected-failure test `drain_of_damaged_file_blocks_release`.
