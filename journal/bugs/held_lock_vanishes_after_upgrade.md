# A granted lock vanished after an upgrade

**Found by.** An independent tester (a model).

**How it showed.** After one SIGHUP during a wait for a lock, 1 to 2% of that process's later locks were granted to a second mount too.

**Cause.** A request without an answer (a dead worker, `ENOLCK`, a killed waiter) kept its owner in the lock table for good. Each later last close of a handle therefore sent another release of that owner's locks, which raced with its next lock.

**Fix.** A release of all of an owner's locks resolves the requests that were abandoned before it. The release of a close holds a mutex that every other request passes, so none can overtake it.

**Test.** `aborted_calls::close_releases_no_later_lock_after_a_wait_that_a_replacement_has_interrupted`, and `only_a_release_of_all_locks_resolves_abandoned_requests` in the client.

**Cost.** A lock request waits for the release of a handle of the same file that is being closed.
