# Another user's `stat` kept a moved directory's old parent

**Found by.** An independent tester (a model).

**Symptom.** After a squashed root's `stat /proc/PID/cwd`, the owner's `../result` landed in the old parent.

**Cause.** `check_parent` records the entry as checked even after `EACCES`.

**Open.** No fix was built.

**Test.** The expected-failure test `other_user_stat_keeps_old_parent`.
