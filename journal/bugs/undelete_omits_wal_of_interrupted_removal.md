# `undelete` omitted the WAL that an interrupted `rm -r` had taken

**Found by** an independent tester (a model).

**Symptom and cause.** The fix for stale journals made each journal without its database temporary, so commits were lost with status 0.

**Fix.** Such a journal is ambiguous if its directory was open, or its process is unknown. [One rule for all journals](../undelete-removals.md#journals) has since replaced this fix. Test: the random histories of `journals/tests.rs`.
