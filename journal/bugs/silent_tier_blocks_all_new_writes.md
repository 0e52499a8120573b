# A silent tier blocked writes to all new files

**Found by.** An independent tester (a model).

**How it showed.** 60 s into an outage with running restores, the first write to any new file hung, with `health: ok`.

**Cause.** A fill call waited for the tier without a deadline. The leader sent another every 20 s, and the unanswered ones used up
the credit of its control connection.

**Fix.** A fill call returns after 4 s while its fetches continue, and at once if the tier has been silent for 3 s.

**Test.** `a_silent_tier_fails_a_seek_and_each_fill_call_and_shows_in_the_status`.

**Cost.** None.
