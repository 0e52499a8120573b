# A primary that becomes slow just after a role swap stalls writes

**Found by** an independent tester (a model). 0.5.0 does not have it.

**Symptom.** The new primary's link fell to 2 Mbit/s just after a role swap. One mount's writes took 12 s, against 2.6 s if the two faults were 12 s apart.

**Cause.** [Such a primary stays for 30 s](new_primaries_seem_slow_in_turn.md), also for a single client. That rule was kept, because the stall that it prevents needs no fault.

**Fix.** The rule applies only if the predecessor was slow too. After a role swap, the object's own load costs one more move.

**What remains.** Two servers that really become slow within 5 s. Telling them from a busy object needs the clients' reports before the quarantine, and a run with hundreds of machines.

**Tests.** `a_slow_successor_of_an_unreachable_primary_is_replaced`, and the expected failure `a_slow_successor_of_a_slow_primary_is_replaced`.
