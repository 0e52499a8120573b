# A retained file lost its quota charge

**Found by.** An independent tester (a model).

**Symptom.** After a mount's pause of 42 s, 48 MiB were stored under a limit of 32 MiB.

**Cause.** The quota took an orphan without a layout lock for closed, although it was [retained](unlinked_open_file_lost_after_pause.md).

**Fix.** A retained file counts as locked.

**Test.** `a_file_counts_as_locked_until_its_last_retention_ends` in `crates/metadata/src/session/layout_locks.rs`.

**Cost.** A dead client's unlinked files stay charged until its retention ends.
