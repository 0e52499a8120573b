# `setstripe` was refused right after `release`

**Found by.** An independent tester (a model).

**How it showed.** It said that the file had been written.

**Cause.** The frozen objects remain until no client holds the old layout, and counted as data.

**Fix.** The command waits until they are freed. The metadata command is unchanged, because a start replays the previous release's
log, in which such requests were refused.

**Test.** `setstripe_succeeds_right_after_the_release_of_an_open_file`.

**Cost.** None.
