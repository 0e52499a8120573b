# A fragmented read took over 10 s beside unreadable segments

**Found by.** A reviewer of the first fix (a model).

**How it showed.** Without a spare failure domain, a read of 1 MiB in thousands of extents took 10 to 13 s.

**Cause.** The primary tried to repair each extent twice, and then assembled the whole range again.

**Fix.** After the first repair that the disk does not keep, the read fetches its whole range from another member in one call.

**Tests.** `a_primary_that_cannot_read_its_disk_fetches_many_extents_at_once`.

**Cost.** Such a read also fetches its readable bytes.
