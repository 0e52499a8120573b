# A silent tier hung `lseek` on a soft mount

**Found by.** An independent tester (a model).

**How it showed.** `SEEK_DATA` was blocked for minutes, and `status` stayed ok.

**Cause.** Only reads of whole chunks noticed silence, and the leader learned of an outage only from an error.

**Fix.** Maps and partial reads run detached, and their callers get an error from a silent tier. The leader also reports its own
calls that are unanswered for 30 s.

**Test.** `a_silent_tier_fails_a_seek_and_each_fill_call_and_shows_in_the_status`.

**Cost.** None.
