# A restore hung on a corrupt index

**Found by.** An independent tester (a model).

**How it showed.** `metadata restore` never ended and printed nothing, even with `--lost`.

**Cause.** The server gave up at the first error and began again, and each attempt restarted the wait for unknown servers.

**Fix.** The server reports the disk that it cannot list, and continues with the others. The restore names it, and omits it with
`--lost`. A server that makes no progress for 20 s counts as one that has not reported.

**Test.** `a_disk_that_cannot_be_listed_is_named_and_can_be_omitted`. A first version corrupted a real index, but a build with debug
assertions reads every page when it opens one, so that server never started.

**Cost.** None.
