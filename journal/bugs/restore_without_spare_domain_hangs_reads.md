# Reads hang if a new backed object loses a member before its first commit

**Found by.** Two independent testers (models).

**Symptom.** Without a spare failure domain, a server died just before a restore or a restripe placed objects on it. Reads then waited until
it returned. `restripe_without_spare_domain_hangs_reads` and `restore_begun_at_crash_hangs_reads` show the same bug.

**Cause.** A provisional primary refused reads while the change that makes the object backed was uncommitted, because the store would have
returned holes. It never commits.

**Fix.** Reads and maps take the backed range from the tail, like the rest of the uncommitted state. Such reads store nothing.

**Test.** `a_restore_that_is_placed_on_a_server_that_has_just_died_serves_reads` and
`a_restripe_onto_a_server_that_has_just_died_keeps_the_file_readable`, which failed without the fix.

**Cost.** Each read fetches from the backing again until the object has a second copy.
