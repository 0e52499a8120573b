# A dead client's truncate erased later writes

**Found by.** An independent tester (a model).

**Symptom.** `ftruncate` failed because its mount was killed in a partition. Another mount wrote and synced the file 4.5 s later. When the network returned, the file was empty.

**Cause.** A change of size was the only change without a deadline. The kernel retransmitted it from the dead process's socket.

**Fix.** Each attempt of a truncate has a deadline like any other change. A live client still repeats it until it has an answer.

One case remains, and takes two faults: the leader proposes the truncate and loses its majority, and the client dies in that outage. The entry can commit after writes that did not ask the leader. Closing it would make every write wait for the leader.

**Test.** In `crates/client/tests/system/cancellation.rs`: `the_truncate_of_a_dead_client_expires_in_the_network`.

**Cost.** A truncate needs a sample of the leader's clock, which is one more round trip every 20 s at most.
