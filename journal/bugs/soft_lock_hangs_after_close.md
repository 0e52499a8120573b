# A lock request on a soft mount waited without limit

**Found by.** An independent tester (a model).

**How it showed.** In an outage, after a `close` of the same file. No release had this bug.

**Cause.** It waited for the [repeated release](soft_close_abandons_lock_release.md).

**Fix.** That wait ends with `ENOLCK` after 5 s.

**Test.** `aborted_calls::close_on_a_soft_mount_releases_its_locks_after_an_outage`.

**Cost.** None.
