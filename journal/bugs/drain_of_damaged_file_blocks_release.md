# The drain of a damaged file delays the release that recovers it

**Found by.** An independent tester (a model).

**How it showed.** An archived file had one block that was bad in both copies, and one of its servers was drained. `release` took 55 s, and
reads gave `EIO` meanwhile. It also waited for over 20 s beside `migrate`, and beside a second restripe behind a blocked fill. By the
source, it then waits until that restripe is cancelled.

**Cause.** `crates/controller/src/reconciler/archive.rs` lets a release proceed beside a damaged file's fill, but not beside
`record.migration`.

**Fix.** If the release of a damaged file is next in its queue, it aborts the running migration, and no drain of the file begins.

**Test.** `the_release_of_a_damaged_file_waits_for_no_drain_or_migration`.

**Cost.** That migration ends as aborted.

**Earlier restripes.** A recovery at any position of the queue aborts the moves and restripes before it (`select_operation`):
`the_release_of_a_damaged_file_waits_for_no_earlier_restripe`.
