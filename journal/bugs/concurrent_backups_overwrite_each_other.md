# Two clusters overwrote each other's backup

**Found by** an independent tester (a model).

**Symptom.** Both wrote to one directory in the same millisecond. A backup that was reported as verified could not be restored.

**Cause.** A backup's name has only the time, and each part was checked and then written.

**Fix.** The command first writes `claim-CLUSTER` in the backup, and fails if it then lists another claim. Unlike a conditional write, this works on every S3 service.

**Test.** `two_clusters_cannot_claim_one_backup`.
