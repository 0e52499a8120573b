# The documentation said that an unpolled `wait_for_lock` continues

**Found by.** An independent tester (a model).

**Symptom.** An unpolled `wait_for_lock` stopped after 1 s, and did not get the lock when it became free.

**Cause.** Only each request runs in the background. The loop that repeats it is in the caller's future, where it blocks no other call.

**Fix.** `docs/user/library.md` and the crate's documentation name the calls that continue. The behaviour is unchanged, so there is no test.
