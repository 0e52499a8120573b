# A reload during an outage makes a mapping fault after another mount's write (open)

**Found by.** An independent tester (a model), with the script of `reload_in_outage_loses_store`.

**Symptom.** A mount was reloaded and cut off. Another mount's first write to an empty file returned meanwhile, and a load from that page then raised `SIGBUS`: in 6 of 6 runs on overloaded CPUs.

**Cause.** A new worker inflated the size only of files that waited in its queue. The others kept the size 0 while their updates waited for the cluster. Two runs from before
[the channel](../idle-leases.md) had no `SIGBUS`, and why is not known.

**Tried and not kept.** `run_queued_update` called `handle_lost_lease` for a file whose update took over 1 s. Three runs then had no `SIGBUS`. But that adds a case of the inflated size,
and restarts the update, whose effect on a reload beside many large files was not measured.

**Test.** None yet. That script shows it only if its first writes overlap the first outage.
