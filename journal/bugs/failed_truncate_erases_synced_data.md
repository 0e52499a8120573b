# A dead client's truncate erased later writes

**Found by.** An independent tester (a model).

**Symptom.** `ftruncate` failed because its mount was killed in a partition. Another mount wrote and synced the file 4.5 s later. When the network returned, the file was empty.

**Cause.** A change of size was the only change without a deadline. The kernel retransmitted it from the dead process's socket.

**Fix.** Each attempt of a truncate has a deadline like any other change. A live client still repeats it until it has an answer.

That left a case with two faults: the leader proposes the truncate and loses its majority, and the client dies in that outage. The entry committed after writes that did not ask the leader. No deadline can withdraw an entry from the log, so the leader now stops those writes first. If another client may write the file, it starts a generation, waits until the objects have it, and only then proposes the truncate. Meanwhile it grants no capability to write. Concurrent truncates share one fence, and alternate with the waiting grants.

**Test.** In `crates/system-tests/tests/system/cancellation.rs`: `the_truncate_of_a_dead_client_expires_in_the_network` and `the_truncate_of_a_client_that_dies_in_a_metadata_outage_erases_no_later_write`.

**Cost.** A truncate needs a sample of the leader's clock, which is one more round trip every 20 s at most. A truncate of a file that another client has open for writing takes two generations instead of one. If a metadata outage begins during it, other clients' calls on that file wait. They must, because the truncate may still commit and would erase their writes.
