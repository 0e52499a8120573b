# The repack of a damaged file blocked its release

**Found by.** An independent tester (a model).

**How it showed.** A pool of six servers lost two. An archived file gave `EIO`, and the `release` that should recover it waited
forever.

**Cause.** A release waited for the fill of any restripe, and this fill could not end.

**Fix.** If the file is damaged, the release aborts the fill, and freezes the old and the new objects together.

**Test.** `a_release_ends_a_restripe_whose_source_is_damaged`.

**Cost.** None.
