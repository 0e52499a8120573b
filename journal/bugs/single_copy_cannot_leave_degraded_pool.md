# A single copy cannot leave a pool with one server

**Found by.** An independent tester (a model).

**Symptom.** `migrate -p` to a healthy pool aborted, and the file's writes kept waiting.

**Cause.** An object with a read-only write set got no destination, so the migration never began.

**Fix.** Such a migration begins if its placement excludes the copy. The failover then takes a second copy from that placement, and the move
follows.

**Test.** `a_single_copy_leaves_a_pool_that_has_no_second_server`, which failed without the fix.

**Cost.** None. A restripe needs a seal, and so a second copy: it still waits, and now says to run `migrate -p` first.
