# A lock request overtook the release of a closed file

**Found by.** An independent tester (a model), with generic/478 of xfstests.

**How it showed.** On one mount with busy CPUs, `flock(LOCK_NB)` got `EWOULDBLOCK` after the holder's `close` had returned, in 3 of 1,606 attempts.

**Cause.** The kernel queues the release before `close` returns. One session thread had read it but not yet registered it, while another handled the later request.

**Fix.** After a conflict, the request looks for such a release in the other threads' request pages, waits for it, and is repeated once.
A wait before every request was not built, because uncontended locks would bear its cost.

**Test.** `a_request_that_overtakes_a_release_finds_no_conflict` stops the thread that has read the release.

**Cost.** A refused request reads the state of each session thread from `/proc`, and waits while one that is running keeps its request. That was not measured.
