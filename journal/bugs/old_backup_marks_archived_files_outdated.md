# Files that the previous release had archived lost their names

**Found by.** An independent tester (a model).

**How it showed.** With one `--lost` server, each unchanged online file with a version 1 copy that the backup did not know was
`outdated`.

**Cause.** Such a manifest has no generation, so it replaced every replica without a peer.

**Fix.** A copy with exactly the replicas' modification time counts as the same version. Any other one still makes the file
doubtful.

**Test.** `a_copy_without_a_generation_is_doubtful_beside_a_replica_whose_peer_is_lost`.

**Cost.** A version 1 copy of an overwrite that restored the same time to the nanosecond cannot be told from the stale replica's
version.
