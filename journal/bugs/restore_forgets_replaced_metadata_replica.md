# A restore brought back a retired metadata replica

**Found by.** An independent tester (a model).

**How it showed.** The cluster had two voters, and `wait` hung.

**Cause.** The restore used only `metadata_addresses`, which a replacement need not change.

**Fix.** Backups record the replicas, and servers report those that they have learned. If either differs from the configuration,
the restore asks for `--replicas`. It does not choose, because the operator may have changed the configuration for new machines.

**Test.** `a_configuration_with_a_retired_replica_is_refused`.

**Cost.** None.
