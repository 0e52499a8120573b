# A cancelled change returned before its recall

**Found by** an independent tester (a model).

**Symptom.** After `run_until_cancelled` of an append across stripe units, a page fault inside the file gave `SIGBUS` on a mount.

**Cause.** Only the call itself waited for the recall of page leases, so the wait was dropped with it. Writes and punches had the same gap.

**Fix.** A dropped change leaves a cleanup, which waits for its outcome and then for the recalls. A cancellation, an unlock and
`Client::close` wait for that cleanup like for any dropped change.

**Test.** `page_leases::a_cancellation_waits_for_the_recall_of_a_committed_change`.

**Cost.** A cancellation waits up to 3.5 s for a dead mount, as the call would have.

**Simulator.** A writer now recalls even its failed changes, so random faults hardly show the defect `skip-change-log`. A search with
broken links found no seed in over 10 minutes. Crashes showed it in 1 of 120 seeds at one commit, and in no seed of a long search at a
later one. `a_change_that_only_its_writer_recalls_leaves_stale_pages` is therefore a scripted test in the client's `page_leases.rs`: it
requires the stale page with the defect, and the new one without it.
