# A file stayed `archived` after its copy was abandoned

**Found by.** An independent tester (a model), as a lead.

**How it showed.** After `tier configure --abandon-copies`, an online file was still shown as `archived`. Only a `release` or `archive` noticed
the missing copy.

**Cause.** The command changed only the tier's location.

**Fix.** It also starts a scan, with its cursor in the replicated state, that makes the copy of each online file dirty.

**Test.** `reads_wait_for_an_unmounted_directory` checks the state. It then archives the file again, so that a release still meets a missing manifest.
The test failed with its fix disabled.

**Cost.** If the copies return, online files need another `archive`. Released and restoring files keep their state, for that return.
