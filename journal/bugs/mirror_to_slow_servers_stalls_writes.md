# A retry mirrors to a destination that is still too slow

**Found by.** An independent tester (a model).

**Symptom.** Writes took up to 10 s after a migration's back-off had expired.

**Cause.** A short copy pass started the mirror phase before the policy had measured three rounds. Writes then shared the slow link with the
forwarded backlog.

**Fix.** The mirror phase waits while a destination lags without a verdict, and for three rounds after an expired back-off.

**Test.** `retries_do_not_mirror_to_a_destination_that_still_lags`, which failed without the fix.

**Cost.** Up to 3 s for the migration of a file whose destination lags.
