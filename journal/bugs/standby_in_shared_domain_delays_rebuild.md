# A rebuild waits for a copy that cannot return

**Found by.** An independent tester (a model) saw it once, and that test repeated it.

**Symptom.** A server restarted in the failure domain of an open file's other copy. The file then had one copy for 5 minutes beside a free
server, and `wait` did not end.

**Cause.** The replacement waited for that standby, which can never rejoin the write set.

**Fix.** A standby counts as returning only if no staying copy is in its failure domain.

**Test.** `changed_failure_domain_of_an_unsealed_file_is_reported_and_repaired`, which failed without the fix.

**Cost.** None.
