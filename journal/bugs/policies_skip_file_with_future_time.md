# A future time kept a file from every rule

**Found by.** An independent tester (a model), on real processes.

**Symptom.** After `touch -d 2100-01-01`, a file was never archived or purged.

**Cause.** The last use included the modification and access times, which users can set. No read replaced a future access time.

**Fix.** Only change times count as changes. An access time above every time that a read has set counts as the change time, and a read replaces a future one. [policies.md](../policies.md#evidence-that-was-never-recorded) has the options.

**Test.** `times_that_a_user_has_set_to_the_future_are_no_use`, `a_read_while_the_clock_was_ahead_stays_a_use`.
