# `undelete` gets a false quota error

**Found by.** An independent tester (a model).

**Symptom.** `undelete` got `EDQUOT` just after an unlink or a truncate had made room. Beside an open file it could exceed the limit.

**Cause.** Unlike a rename, it neither measured open files nor waited for closes.

**Fix.** It prepares its transfer as a rename does, and first waits for the seal of each file.

**Test.** `an_undelete_sees_the_current_usage_of_open_and_just_removed_files`.

**Cost.** With quotas, the undelete of a file that was just written waits for its seal.
