# A truncate by path passed the fence of a lost lock

**Found by.** An independent tester (a model).

**Symptom.** A lock holder's mount was cut off for 36 s. Its `truncate(path)` then succeeded, and erased the next holder's synced bytes.

**Cause.** The call waited in its path lookup. By the time it reached the client, the lock table was empty, and a call by path has no handle whose lock epoch could be checked. `open(O_TRUNC)` takes the same path.

**Fix.** A change of size by path fails with `LockLost` while its user has a handle open whose exclusive lock was lost. The first version counted every handle that had ever taken a lock. A second tester (a model) showed in `lost_lock_fails_truncate_of_new_holder` that another user's shared lock then failed the owner's truncates. The mark survives a worker's replacement. The reproducer's second case, a store through an old mapping, is the bug `mapped_store_passes_lock_fence`.

**Test.** `a_truncate_by_path_fails_until_the_handle_of_a_lost_lock_is_closed` and `only_a_lost_exclusive_lock_of_its_own_user_fails_a_truncate_by_path` in `crates/system-tests/tests/system/sessions.rs`.

**Cost.** Other processes of that user on that mount cannot truncate the file by path either, until the former holder closes it.
