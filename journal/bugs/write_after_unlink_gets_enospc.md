# A write got ENOSPC just after the unlink that made room for it

**Found by.** An independent tester (a model).

**Symptom.** After the unlink of a full pool's only file, the next write got `ENOSPC` in 0.1 s. It succeeded 4 s later. 0.3.0 does the same.

**Cause.** A write waited only from the deletion of a replica on. Before that, the leader waits for the report of the last close and for its
next batch of orphans, and the controller knew nothing of the unlink.

**Fix.** The controller records in which pools a file with data has lost its last name. For 3 s, no route there is marked as full, and a refused
allocation gets the new error `AwaitingDeletion`. The client repeats both for at most 4 s.

**Test.** `a_write_waits_for_the_space_of_an_unlinked_file` in `crates/system-tests/tests/system/space/unlinks.rs`, which failed without the fix. The
other test there checks the bound.

**Cost.** `ENOSPC` takes about 3 s after an unlink that frees too little. An unlink reads the file's record once more, and locks the cluster map.
An earlier build's client cannot decode the new error.

**Replaced.** An unlink within 6 s of the one that began an interval [began no other](unlinks_stall_writes_in_full_pool.md), and the interval ended too early for
a file that was closed long after its unlink. The leader now [counts the bytes](../pending-frees.md). The tests are
`a_write_waits_for_the_second_of_two_unlinks` and `an_unlinked_file_delays_enospc_only_once_it_is_closed`.
