# `metadata restore --tier` left the cluster on the old bucket

**Found by** an independent tester (a model).

**Symptom.** The bucket moved while no cluster ran. The restore exited with 0, and released files gave `EIO`.

**Cause.** `--tier` counted as another path to the same tier, unless a disk knew of a move.

**Fix.** `--tier` becomes the cluster's tier if it names another bucket or prefix, or if the recorded endpoint answers without the marker. Otherwise both readings are possible, so the command prints the tier that the cluster gets, and the step after a move.
The first fix took every other endpoint for a move. An independent tester (a model) showed that this breaks a restore through the operator's own endpoint.

**Test.** `a_restored_cluster_gets_the_named_bucket_and_keeps_the_key_path_of_its_servers`.
