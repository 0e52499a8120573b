# A rename got EDQUOT for a file that was closed and unlinked

**Found by.** An independent tester (a model).

**Symptom.** `rm tree/old; mv new tree/` failed although the tree was empty.

**Cause.** A client keeps a leased file open for 10 s, and reports a close with its next renewal. Writes waited for that report, but `rename` and
`chown` did not.

**Fix.** If closed files can decide the result, they wait up to three renewal intervals. A rename first recalls the leases of the file that it replaces.
A client that is silent for longer still counts as having its files open.

**Test.** `a_closed_orphan_refuses_no_rename` and `a_rename_is_not_charged_for_a_destination_that_was_just_closed`
in `crates/system-tests/tests/system/quotas.rs`.

**Cost.** `EDQUOT` takes 3 s if such a file is really open.
