# A worker's replacement moved its lock waiters to the end of the queue

**Found by.** An independent tester (a model).

**Symptom.** Six waiters alternated between two mounts. After a SIGHUP to the first, they got the lock in the order 1, 3, 5, and then the others. 0.3.0 has the bug too.

**Cause.** A request took the position of an equal one only after that had timed out, and the new worker asked earlier.

**Fix.** A request also shares the position of an equal one from another client of its session.

**Test.** The metadata service's `file_locks::a_successor_in_the_same_session_keeps_the_position_of_a_waiter`, which failed without the fix.

**Cost.** None measured. If the lock becomes free before the new worker has asked, the next waiter still gets it.
