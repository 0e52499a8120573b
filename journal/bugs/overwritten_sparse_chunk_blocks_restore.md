# An overwritten chunk with holes blocked a restore

**Found by.** An independent tester (a model).

**How it showed.** The file read correctly but stayed `restoring` and damaged. `SEEK_DATA` in an intact chunk gave `EIO`.

**Cause.** The fill needed the extent table of the lost chunk, and one bad table failed the whole page of a map.

**Fix.** A map ends before a table that it cannot read. Where the map is lost, the fill tries each piece, which needs the tier
only for bytes that were not overwritten.

**Test.** `a_restore_ends_once_a_lost_chunk_with_holes_is_overwritten`.

**Cost.** None.
