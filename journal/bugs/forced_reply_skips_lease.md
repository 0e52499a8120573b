# `chmod` or `ftruncate` could leave an open file without a lease

**Found by.** An independent tester (a model).

**How it showed.** From the source, and in the test below.

**Cause.** An applied reply to `SETATTR` or `LINK` completed all pending updates, including the one that takes the lease after a loss or an inflation. Later changes of other mounts then sent no recall. A resent request also forced the size of its first result into the kernel.

**Fix.** Such a reply completes updates only under a lease. Its attributes are queried again if the request was resent, or began before the lease.

**Test.** `forced_reply_does_not_replace_the_query_that_restores_a_lost_lease`.

**Cost.** One more query after such a call on a file with an inflated size.
