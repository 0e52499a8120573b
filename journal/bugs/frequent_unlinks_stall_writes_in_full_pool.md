# Frequent deletions make queued writes in a full pool wait 4 s each

**Found by.** An independent tester (a model).

**Symptom.** While a file of one byte was unlinked every 0.3 s, appends and an `msync` took 20 s to get `ENOSPC`. Before
[the wait for an unlinked file's space](write_after_unlink_gets_enospc.md) they took 12 to 20 s, and with 0.3.0 up to 8.7 s.

**Cause.** By the source, each deletion of a replica extends `has_recent_deletion` by 0.6 s, whatever its size. So the pool never counts as full, and
each request uses its whole timeout. An allocation waits for that flag without a limit.

**Fix.** The controller [compares the deleted bytes with the pool's excess](../pending-frees.md).

**Test.** `frequent_deletions_delay_consecutive_refusals_only_once` in `crates/system-tests/tests/system/space/unlinks.rs`.
