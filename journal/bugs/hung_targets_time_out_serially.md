# Targets that hung together during a registration timed out one after another

**Found by.** An independent tester (a model).

**How it showed.** A server registered after 24 s with one frozen target, and after 66 s with three.

**Cause.** Each [attempt of the registration](hung_label_write_blocks_registration.md) measured the stalls from zero.

**Fix.** The durations outlast the attempts.

**Test.** `targets_that_stall_together_share_one_timeout`. It failed when each attempt cleared the durations.

**Cost.** None.
