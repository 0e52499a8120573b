# A metadata restore made a released, coded file unreadable

**Found by.** An independent tester (a model).

**Symptom.** A server was down during the release and kept its replica. A restore with it, and without the other replica's server, exited with 0.
The file was online, and each read got `EIO`.

**Cause.** The copy and the replica had the same generation, and the lost server explained the absent member. The freed shards counted as not yet created.

**Fix.** A server reports how many bytes each replica references. If the file's shards hold fewer, a copy of the same generation replaces the replicas.

**Test.** `a_copy_replaces_a_leftover_replica_whose_fragments_were_freed`.
The test failed with its fix disabled.

**Cost.** The inventory has the new variant `CodedObject`, so the restore must not be an older build than the servers.
