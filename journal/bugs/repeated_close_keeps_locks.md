# A repeated close succeeded without releasing the locks

**Found by.** An independent tester (a model).

**Symptom.** `Client::close` failed in a metadata outage. A second call returned `Ok`, and the session's lock blocked another client for 35 s. A second `File::close` did not wait for the release either.

**Cause.** Both forgot what they had to release before their request had succeeded.

**Fix.** The client keeps the ended session until the leader has closed it. A closed handle keeps a weak reference to its file's lock table.

**Test.** `a_repeated_close_releases_the_locks_or_fails` in `crates/system-tests/tests/system/cancellation.rs`.

**Cost.** None.
