# A cancelled change returned before its recall

**Found by** an independent tester (a model).

**Symptom.** After `run_until_cancelled` of an append across stripe units, a page fault inside the file gave `SIGBUS` on a mount.

**Cause.** Only the call itself waited for the recall of page leases, so the wait was dropped with it. Writes and punches had the same gap.

**Fix.** A dropped change leaves a cleanup, which waits for its outcome and then for the recalls. A cancellation, an unlock and
`Client::close` wait for that cleanup like for any dropped change.

**Test.** `page_leases::a_cancellation_waits_for_the_recall_of_a_committed_change`.

**Cost.** A cancellation waits up to 3.5 s for a dead mount, as the call would have.

**Simulator.** With this fix, broken links no longer showed the defect `skip-change-log`: a search of 200 CPU minutes found no seed. Its test
now crashes nodes instead, which showed the same stale page in 1 of 120 seeds.
