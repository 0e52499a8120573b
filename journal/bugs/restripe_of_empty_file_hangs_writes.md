# A restripe moved an empty file to a pool that could not take its writes

**Found by.** An independent tester (a model).

**Symptom.** `migrate -c 2 -p POOL` of an empty 2+2 file succeeded in a pool of two failure domains, and the first write hung. 0.3.0 does the same.

**Cause.** The [check of empty files](migration_of_empty_file_hangs_writes.md) covered only moves.

**Fix.** Moves and restripes share `check_requested_pool`.

**Test.** Seen failing without the fix: `no_migration_enters_a_pool_with_too_few_domains_for_the_copies_or_the_code`.

**Cost.** None.
