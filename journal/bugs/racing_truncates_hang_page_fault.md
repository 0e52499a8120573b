# Two truncates hung a page fault, and started threads without a bound

**Found by** an independent tester (a model).

**Symptom.** Two mounts shortened a file while one read its last page. That mount's calls on the file hung, and its worker had 405 threads after 8 s.

**Cause.** The truncate had its reply, and waited for the read's page. The read was released for the size of that reply, found the file shorter, and parked again, so its timeout never came.
Each park abandoned a thread in an invalidation.

**Fix.** Only a size within the file releases a read, and its timeout runs from its first park. No invalidation is sent for the page of a read that has parked, until that read ends or parks again.

**Test.** `late_replies::page_fault_beside_two_mounts_truncates_returns`.

**Cost.** Such a read and its truncate take 0.5 s.
