# A temporary file got EDQUOT for its closed predecessor

**Found by.** An independent tester (a model).

**Symptom.** Of 20 successive unlinked files of 20 MiB, 13 to 17 got `EDQUOT` under a limit of 32 MiB.

**Cause.** A write waits for the report of other unlinked files' closes, but did not if its own file was unlinked.

**Fix.** It waits whenever the other unlinked files' bytes would make it fit.

**Test.** `a_closed_orphan_refuses_no_write_to_another_orphan` in `crates/system-tests/tests/system/quotas.rs`.

**Cost.** `EDQUOT` takes 4 s if those files are really open, as it does for a linked file.
