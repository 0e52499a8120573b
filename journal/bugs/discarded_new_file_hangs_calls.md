# Calls hung on a file whose replicas every disk had lost unnoticed

**Found by** an independent tester (a model).

**Symptom.** A file was created and synced, both servers lost power and their flash before the next heartbeat, and the operator deleted `needs-flash`.
`read`, `stat`, `unlink` and `wait` never returned, and `status` listed no file.

**Cause.** Both disks had the last reported counter, so the object was not lost. Each refused the fence with `Missing`, so it was never activated.

**Fix.** After such a refusal, the leader [asks each restarted disk](../rolled-back-disks.md) for the replica. If every member is absent, lost or rolled back without proof,
it commits the object as lost. The refusal alone is no evidence, because a failed disk causes the same report.

**Test.** `failures::rollbacks::a_file_whose_creation_all_disks_have_lost_unnoticed_is_reported_as_damaged`.

**Cost.** Each restart of such a server starts one more epoch of the object, during which its calls wait.
