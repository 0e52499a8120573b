# A write that waits during an outage makes a closed file damaged after the rollback of its disks

**Found by** an independent tester (a model), in the fix for [rolled-back disks](../rolled-back-disks.md). Release 0.5.0 loses these files too.

**Symptom.** Both servers of a long-closed file crashed and lost their last changes. An append waited during the outage, and reached no disk. After the servers had returned, reads failed with `EIO`.

**Cause.** The request unseals the file in the metadata. The seal then ends before the registration of the rolled-back disks, so `find_sufficient_generation` has no generation for them.
`check_barrier` already kept a file sealed while an object had no reachable copy. But silent servers count as up for 5 s if most are silent, and a restripe or repack had no such check.

**Fix.** A sealed file stays sealed while no member of one of its objects has sent a heartbeat for 0.6 s. That holds for a write, a truncate, a time change, a restripe and a repack.
An earlier request is like a file that [was open at the failure](../rolled-back-disks.md#what-remains). These were rejected:

| Design | Obstacle |
|---|---|
| Accept the generation of the last seal | The metadata does not record whether a write followed the unseal, so a disk that lost one would answer with old bytes. |
| Accept it if the server counted as down at the unseal | A server that is cut off from the leader can still take writes. |
| Unseal only after each written object has answered | Adds a round trip to the first write of every sealed file, and changes how writes wait in each outage. |

**Tests.** `a_closed_file_survives_the_rollback_of_all_disks_after_a_write_that_reached_none`, `a_closed_file_survives_the_rollback_of_all_disks_after_a_request_for_a_restripe`.

**Cost.** If the leader misses the heartbeats of all copies of an object, the first write to its sealed file waits after 0.6 s, instead of after up to 5 s.
