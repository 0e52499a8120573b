# Reading a released file used up the headroom

**Found by.** An independent tester (a model).

**How it showed.** All targets became full, and overwrites failed with `ENOSPC`.

**Cause.** Chunks that readers had fetched were stored without any admission.

**Fix.** They are charged to the same growth budget as writes. Without budget they are served and dropped.

**Test.** `a_released_file_that_does_not_fit_is_readable_and_restored_once_it_fits`.

**Cost.** In a full pool, each read of such a range goes to the tier again.
