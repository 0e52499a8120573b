# A primary that becomes slow just after a role swap stalls writes (open)

**Found by** an independent tester (a model). 0.5.0 does not have it.

**Symptom.** The new primary's link fell to 2 Mbit/s just after a role swap. One mount's writes took 12 s, against 2.6 s if the two faults were 12 s apart.

**Cause.** [Such a primary stays for 30 s](new_primaries_seem_slow_in_turn.md), also for a single client. That rule was kept, because the stall that it prevents needs no fault.

**Not tried.** Apply it only while many clients report the primary. Their reports must then arrive before the quarantine, which needs a run with hundreds of machines.

**Test.** None yet.
