# A truncate waited for the recall that it blocked

**Found by** an independent tester (a model).

**Symptom.** One mount truncated a file that it kept storing to, while another wrote it. The calls of both took 3.5 s or more.

**Cause.** The write's round of recalls waited for a dirty page, which the kernel does not send during a truncate. The truncate's publication waited for the next round.

**Fix.** A round that waits only for a holder whose own client has a publication pending ends without it. Other clients' publications still wait for that holder's
acknowledgement, release or expiry.

**Test.** `page_leases::a_truncate_does_not_wait_for_the_recall_that_it_blocks`. The reproducer's longest call now takes 0.4 s.

**Cost.** None.
