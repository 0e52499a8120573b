# A lock waiter was overtaken

**Found by.** An independent tester (a model).

**Symptom.** If the holder unlocked just after the first waiter had waited for a whole second, the second waiter got the lock.

**Cause.** Between two of its requests, a waiter kept its position but was not considered. The command that ended a later waiter's request also took the lock if it was free.

**Fix.** A waiter whose lock is free holds back conflicting later ones between its requests too. A request's end is a command of its own, which takes no lock.

**Test.** `a_waiter_is_not_overtaken_between_two_of_its_requests` in `crates/metadata/tests/service/file_locks.rs`.

**Cost.** A waiter that has given up can delay the next by up to 1.25 s.
