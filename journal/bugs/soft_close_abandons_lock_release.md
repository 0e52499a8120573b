# `close` on a soft mount gave up releasing its locks

**Found by.** An independent tester (a model).

**How it showed.** After an outage of 10 s, a dead process's lock stayed held while another process shared its descriptor.

**Cause.** The release in the background failed after 5 s, and nothing repeated it. A worker's replacement lost it too.

**Fix.** It is repeated until it succeeds, and has a record from which the next worker continues it.

**Test.** `aborted_calls::close_on_a_soft_mount_releases_its_locks_after_an_outage`.

**Cost.** None.
