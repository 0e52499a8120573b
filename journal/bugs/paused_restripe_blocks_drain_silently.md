# A paused restripe blocked a drain without a report

**Found by.** An independent tester (a model).

**Symptom.** On six servers, a drain waited for the paused restripe of a 4+1 file, and `status` showed `health: ok`. 0.3.0 does the same.

**Cause.** The frozen group needs all six failure domains. Its shards counted as no blocker, because the end of the fill frees them.

**Fix.** `DRAIN_BLOCKED` names the restripe if it is paused or has a bandwidth limit. The drain still waits for it.

**Test.** Seen failing without the fix: `a_drain_names_the_limited_or_paused_restripe_that_it_waits_for`.

**Cost.** None.
