# The test of a changed failure domain fails after a slow restart

**Found by.** CI.

**Symptom.** `changed_failure_domain_is_reported_and_repaired` waited in vain for `FAILURE_DOMAIN_SHARED`. Its server had taken 3 s to
restart.

**Cause.** The file's seal came during the outage, and dropped the absent copy from the write set. `status` then rightly showed
`DATA_DEGRADED` instead. A run of the whole suite with random delays of up to 3 s before each process start showed this failure, and no
other that depends on timing.

**Fix.** The test seals the file first, and always waits until the server counts as down.

**Test.** The test itself, with the same assertions, and a variant with an unsealed file that accepts either report.

**Cost.** None.
