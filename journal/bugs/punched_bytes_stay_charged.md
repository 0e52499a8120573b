# Punched bytes stayed charged while their file was open

**Found by.** An independent tester (a model).

**Symptom.** After a punch of 29 of a sealed file's 30 MiB, a write of 20 MiB got `EDQUOT` under a limit of 32 MiB.

**Cause.** Before a refusal the leader measured only the files that had requested an allowance, and a punch requests none.

**Fix.** The leader tracks a file from the grant of a writable layout.

**Test.** `a_punch_in_a_sealed_file_is_discharged_before_its_close` in `crates/stripefs/tests/mount/quota.rs`.

**Cost.** In a cluster with quotas, each writable grant reads the file's charge and quotas.
