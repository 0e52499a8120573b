# `tier extract` ignored the truncate of a released file

**Found by.** An independent tester (a model).

**How it showed.** The extracted file had its length and bytes from before the truncate.

**Cause.** The manifest's label had the new size, but only a restore of the metadata read it.

**Fix.** `extract` and `list` take the size, the valid length and the time from the label.

**Test.** `the_truncates_of_a_released_file_apply`.

**Cost.** None.
