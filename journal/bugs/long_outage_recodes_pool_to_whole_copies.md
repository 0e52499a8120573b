# A long outage recodes intact files to whole copies (open)

**Found by.** An independent tester (a model).

**Symptom.** All eight servers of a pool that was 76% full were down for 310 s, and started 4 s apart. 9 or 10 of 26 files with 4+1 were rewritten as
whole copies, and the free space fell from 216 to at most 100 MiB. New files got `ENOSPC`. In one run, two recodes stayed without space. No byte was
lost.

**Cause,** as read from the source. `unblock_repair` (`controller/src/reconciler/domain_shortage.rs`) queues a recode for every coded file, even an
unreadable one. `plan_recode` takes the code from the domains that are up at that instant. `plan_recode_begin` aborts a recode that is no longer
needed only if a drain has caused it.

**Open:** no fix attempted yet.

**Test.** The expected-failure test `long_outage_recodes_pool_to_whole_copies`.
