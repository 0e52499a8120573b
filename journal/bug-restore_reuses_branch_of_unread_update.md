# Two restores without the tier started the same branch

**Found by.** An independent tester (a model).

**Symptom.** A released file got 2,700 bytes from a truncate after the first restore, instead of 1,000 from one after the second.

**Cause.** By the source, the branch number follows only the readable labels, so the first branch's higher generations win.

**Open.** No fix was built.

**Test.** The expected-failure test `restore_reuses_branch_of_unread_update`.
