# Another user's renames lift a call limit

**Found by.** An independent tester (a model).

**Symptom.** Under `--calls 5`, a user made 1,074 to 3,547 `mkdir` calls in 10 s while four threads of another limited user renamed in unrelated directories of that mount.
Beside one such thread it made 26, as it did beside four before limited calls [yielded their locks](../job-limits.md).

**Cause.** By the source, `wait_for_call_limit` (`fuse/src/operations/limits.rs`) passes `may_rename: true` for every call, so any blocked `rename` of another
user matches. That thread waits for its own user's limited `rename`, and stays blocked. `wait_for_delayed_user` reuses the last scan, so each later call passes at once,
without a bound on the debt.

**Open.** No fix was tried. A scan could exempt only the calls that waited before it, and of those only the ones that can hold the rename mutex or a lock that its holder needs.

**Test.** The expected failure `other_users_rename_lifts_call_limit`.
