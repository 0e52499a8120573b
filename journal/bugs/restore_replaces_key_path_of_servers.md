# A restore gave the servers the path of the operator's key file

**Found by** an independent tester (a model).

**Symptom.** After a restore with temporary keys in `--tier-keys`, reads of released files waited for a file that only the operator's machine had.

**Cause.** The given location replaced the backup's, including its `key_path`.

**Fix.** A key path in the backup stays, and the given one serves only for the listing.

**Test.** `a_restored_cluster_gets_the_named_bucket_and_keeps_the_key_path_of_its_servers`.
