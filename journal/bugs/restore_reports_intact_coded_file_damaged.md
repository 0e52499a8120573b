# A metadata restore listed intact coded files as damaged

**Found by.** An independent tester (a model).

**Symptom.** A server hung while files got their shards. A restore with it, and without another server, moved them to `/lost+found`. 0.3.0 did not.

**Cause.** The shard that was never created counted as a second lost one.

**Fix.** An absent shard counts only if it has data in the backup, or if enough domains are lost to hide a write set. Freed shards are
recognized [by their missing bytes](restore_omits_damaged_coded_file.md).

**Test.** `a_shard_that_was_never_created_is_no_loss`.
The test failed with its fix disabled.

**Cost.** If one lost domain had two shards of a group that is newer than the backup, only the byte totals show that damage.
