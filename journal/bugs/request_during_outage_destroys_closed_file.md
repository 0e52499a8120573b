# A write that waits during an outage makes a closed file damaged after the rollback of its disks

**Found by** an independent tester (a model), in the fix for [rolled-back disks](../rolled-back-disks.md). **Open.** Release 0.5.0 loses these files too.

**Symptom.** Both servers of a long-closed file crashed and lost their last changes. An append waited during the outage, and reached no disk. After the servers had returned, reads failed with `EIO`.

**Cause.** The request unseals the file in the metadata. The seal then ends before the registration of the rolled-back disks, so `find_sufficient_generation` has no generation for them.

**Options.** None was built.

| Design | Obstacle |
|---|---|
| Accept the generation of the last seal | The metadata does not record whether a write followed the unseal, so a disk that lost one would answer with old bytes. |
| Accept it if the server counted as down at the unseal | A server that is cut off from the leader can still take writes. |
| Unseal only after each written object has answered | Adds a round trip to the first write of every sealed file, and changes how writes wait in each outage. |

**Test.** `failures::rollbacks::a_closed_file_survives_the_rollback_of_all_disks_after_a_write_that_reached_none`, expected to fail.
