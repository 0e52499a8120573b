# A punch across a restripe took up to 52 s

**Found by.** An independent tester (a model).

**How it showed.** A punch of 1 TiB normally took milliseconds, and 7 to 52 s if it met the swap.

**Cause.** Each refused part was repeated with one mutation for each stripe unit.

**Fix.** If all stripes of a component were refused, their range is punched as one. Otherwise the units must stay apart, because the others
may have been written since; the client then skips the holes.

**Tests.** `a_refused_punch_is_not_repeated_for_each_unit`.

**Cost.** None. A punch of which only some stripes are refused still takes one mutation for each of their units with data.
