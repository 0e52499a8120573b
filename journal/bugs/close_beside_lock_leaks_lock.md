# A lock outlived its process after a concurrent `close`

**Found by.** An independent tester (a model).

**How it showed.** If a thread closed a descriptor during a lock request, 8% of the files stayed locked after the unlock and the exit.

**Cause.** The client could record the two answers in another order than the leader had applied them. It then knew of no lock, and sent no later release.

**Fix.** An unlock leaves those ranges in the client's table whose grant was recorded while it ran.

**Test.** `release_keeps_the_holder_of_a_concurrent_grant` and `unlock_removes_its_range_beside_the_grant_of_another_range`.
The first failed in a build whose unlock also removed the ranges of concurrent grants.

**Cost.** After such a race, the client fences writes as if it held the lock, until the next unlock or `close`.
