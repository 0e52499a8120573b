# A file that entered a quota while sealed had no limit

**Found by.** An independent tester (a model).

**Symptom.** A reader kept a file open across its seal and a rename into a quota tree. A new writer on that mount then stored 400 MiB under
a limit of 64 MiB.

**Cause.** The client kept an unlimited allowance as long as the file was open, but the leader tracks a file, and revokes its allowances,
only while it has a writer.

**Fix.** An allowance ends when the client takes the layout lock for writing anew, and with the client's session.

**Test.** `a_reopened_file_follows_the_quota_that_it_entered_while_sealed` in `crates/stripefs/tests/mount/quota.rs`, which fails without
the fix.

**Cost.** In a cluster with quotas, the first write after such a reopening takes one more request, as after any other `open`.
