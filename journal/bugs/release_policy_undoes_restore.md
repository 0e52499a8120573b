# A `release` rule undid `stripefs restore`

**Found by.** An independent tester (a model), on real processes.

**Symptom.** A job's staged input was released again by the next run. A purge could take it, and a `migrate` rule undid `migrate -p`.

**Cause.** Only an open counted as a use.

**Fix.** `restore` commits an access time before it returns, also for a file that is online. `migrate -p` stores its time for `migrate` rules, and changes nothing that `stat` shows.

**Test.** `a_read_or_a_restore_keeps_a_file_from_a_release_and_a_purge`, `a_rule_does_not_undo_a_migration_to_a_pool_within_its_age`.

**Cost.** `restore` makes one more request for each online file, and needs permission to read it.
