# A long outage recodes intact files to whole copies

**Found by.** An independent tester (a model).

**Symptom.** All eight servers of a pool that was 76% full were down for 310 s, and started 4 s apart. 9 or 10 of 26 files with 4+1 were rewritten as
whole copies, and the free space fell from 216 to at most 100 MiB. New files got `ENOSPC`. In one run, two recodes stayed without space. No byte was
lost.

**Cause.** `unblock_repair` (`controller/src/reconciler/domain_shortage.rs`) queues a recode for every coded file, even an
unreadable one. `plan_recode` takes the code from the domains that are up at that instant. `plan_recode_begin` aborts a recode that is no longer
needed only if a drain has caused it.

**Fix.** No narrower code is planned while more of a group's shards are down, and can return, than it has parities. Nor is one planned within 30 s of a return
from an outage that outlasted the grace period, while other targets are still down. A queued recode checks both again before it begins.

**Test.** In `crates/system-tests/tests/system/space/coded/recode.rs`: `servers_that_return_one_by_one_from_a_long_outage_cause_no_narrower_code`.

**Cost.** The readable part of an unavailable file is recoded only once its servers return or are removed. If servers return over 30 s apart, a file that is
readable meanwhile can still get a narrower code, which the repack after a day widens again.
