# `msync` of pages with many runs did not end

**Found by** an independent tester (a model).

**Symptom.** `msync` of 12,288 separate pages of small integers took 9 s to over 25 s.

**Cause.** Each page's merge needs a watch at the primary, which kept 64. The running write-backs evicted each other's watches.

**Fix.** The [bound on watches](mapping_delays_asynchronous_reads.md) ended this too. The reproducer took 3.9 to 4.5 s in three runs on four cores, and 6.7 to 7.4 s
in four runs that shared them with the simulator. That time is now four requests for each page.

**Test.** `page_leases::concurrent_late_write_backs_do_not_evict_each_others_watches`.

**Cost.** None.
