# The back-off of role swaps stalls a client after its outage

**Found by** an independent tester (a model), before the release.

**Symptom.** A mount lost all storage servers for 36 s, and then only the primary. Its write waited another 28 s.

**Cause.** Each swap during the outage doubled the interval to the next.

**Fix.** The interval follows the [rate of reports](../busy-nodes.md), so a few clients keep 2 s.

**Test.** `a_client_whose_outage_ends_except_for_its_primary_waits_for_no_back_off`.
