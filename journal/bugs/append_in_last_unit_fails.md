# An append failed in the last stripe unit below the maximum file size

**Found by.** An independent tester (a model).

**How it showed.** The append was refused although it would have ended below 2^60.

**Cause.** The server checked the range as if every append could start at the end of its unit.

**Fix.** It assumes that only for an append that crosses the unit's end at its minimum offset. The primary lets no other append cross it.

**Tests.** `an_append_may_end_at_the_maximum_file_size`.

**Cost.** None.
