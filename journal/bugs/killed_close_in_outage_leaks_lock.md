# A process that was killed in an outage kept its `fcntl` lock

**Found by.** An independent tester (a model).

**Symptom.** A child with a lock and a dirty mapping got SIGKILL while its mount was cut off. Its parent kept the descriptor, and 45 s after the outage the lock was still held. 0.3.0 released it.

**Cause.** `FLUSH` waited for the deferred pages before it started the release, and a killed caller's request was cancelled during that wait.

**Fix.** `FLUSH` starts the release first, whose task waits for those pages. So a release that a new worker resumes waits for them too.

**Test.** `locks::lock_of_a_process_that_is_killed_beside_deferred_pages_is_released_after_them`, which failed without the fix.

**Cost.** While a `close` waits for deferred pages, so do that mount's lock requests for the file.
