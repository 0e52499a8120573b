# Frequent reloads left stale pages

**Found by** an independent tester (a model).

**Symptom.** With a SIGHUP every 0.2 s, 111 of 200 mappings lacked another mount's returned write, and later stores to them were lost.

**Cause.** A new worker drops the pages of a queued file after 250 ms. Each worker started that time again, and replaced the lease's deadline by a later one.

**Fix.** The [deadline passes through all workers](reload_in_outage_faults_mapping.md), and shortens that delay. A SIGHUP also [waits for the previous replacement](repeated_reloads_stall_truncate.md). The finder's script then had no stale mapping.

**Test.** `lost_lease::reload_waits_until_the_inherited_leases_are_released_or_have_expired`. No test covers the deadline alone, which matters after crashes and under a supervisor of 0.5.0.
