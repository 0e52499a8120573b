# A truncate by path passed the fence of a lost lock

**Found by.** An independent tester (a model).

**Symptom.** A lock holder's mount was cut off for 36 s. Its `truncate(path)` then succeeded, and erased the next holder's synced bytes.

**Cause.** The call waited in its path lookup. By the time it reached the client, the lock table was empty, and a call by path has no handle whose lock epoch could be checked. `open(O_TRUNC)` takes the same path.

**Fix.** A change of size by path fails with `LockLost` while any handle is open that has taken a lock and predates the loss. The mark survives a worker's replacement. The reproducer's second case, a store through an old mapping, is the bug `mapped_store_passes_lock_fence`.

**Test.** `a_truncate_by_path_fails_until_the_handle_of_a_lost_lock_is_closed` in `crates/client/tests/system/sessions.rs`.

**Cost.** Other processes on that mount cannot truncate the file by path either, until the former holder closes it.
