# `mirror verify` reported missing copies during a conversion

**Found by.** An independent tester (a model).

**How it showed.** While `migrate -N 3` filled, the command failed with "2 of 3 complete copies". `mirror_verify_fails_during_restripe` is
the same bug.

**Cause.** It compared the frozen objects with the file's new copy count.

**Fix.** The report of each object has its own copy count.

**Tests.** `verify_expects_the_old_copy_count_of_frozen_objects`.

**Cost.** None.
