# Reads waited for a paused frozen replica

**Found by.** An independent tester (a model).

**How it showed.** During a fill, one `pread` of 96 MiB took 29 s.

**Cause.** A primary asked the frozen replicas in the order of its last `Configure`, and waited 1 s for the silent one in each fetch.

**Fix.** These fetches use the same table of silent targets as coded reads. The leader also sends new routes when the availability of a
source changes.

**Tests.** `reads_during_a_fill_avoid_a_silent_frozen_replica`.

**Cost.** One more `Configure` for each filling object at such a change.
