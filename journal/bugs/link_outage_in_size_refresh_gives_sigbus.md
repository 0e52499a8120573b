# An outage during a refresh gave `SIGBUS` and lost stores

**Found by** an independent tester (a model).

**Symptom.** The mount wrote the last page just before its link stopped. Afterwards the kernel got an old size.

**Cause.** That write discarded the page with which [a refresh ends without the cluster](flapping_link_gives_sigbus.md), so the refresh outlasted its lease.

**Fix.** A change or recall waits until the refresh's calls have returned, and write-backs and truncates update the page. A refresh that outlasts its lease nevertheless is followed by the true size, never an old one. See invariant 4 of [unapplied replies](../unapplied-replies.md).

**Test.** `last_page::tests::outdated_page_stays_with_its_calls_and_gets_no_further_one`.

**Cost.** A write to the last page waits for a running refresh.
