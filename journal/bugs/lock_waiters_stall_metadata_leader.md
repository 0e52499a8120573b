# Lock waiters occupied the leader

**Found by.** An independent tester (a model).

**Symptom.** With 4,000 locks and 1,000 waiters on one file, other users' calls took 15 to 25 s.

**Cause.** Each waiter asks again every second. Each such request compared all waiters with all locks, twice, under one mutex.

**Fix.** A request looks up only its own conflict in [the index](shared_locks_stall_all_metadata.md). The queue is examined only after a change, concurrent changes share one examination, and its reads hold no mutex. Only one search for a deadlock at a time follows more than 64 conflicting locks.

A lock that was granted beside a truncate of a file with a lost object was reported as failed, and so never released. It now succeeds.

**Test.** `thousands_of_waiters_for_the_last_of_many_locks_do_not_occupy_the_leader` in `crates/metadata/tests/service/file_locks.rs`.

**Cost.** A cycle through more than 64 conflicting locks can be found a request later.
