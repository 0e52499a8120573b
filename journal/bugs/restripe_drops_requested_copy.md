# A restripe into a small pool dropped a requested copy

**Found by.** An independent tester (a model).

**Symptom.** `migrate -c 1 -p POOL` of a file with three copies succeeded in a pool of two failure domains, and left two. 0.3.0 does the same.

**Cause.** The domains were checked only if the request named a code or a copy count.

**Fix.** A restripe, or a move of a file without objects, aborts if the requested pool has fewer domains than the file has copies, unless its
current pool has no more.

**Test.** Seen failing without the fix: `no_migration_enters_a_pool_with_too_few_domains_for_the_copies_or_the_code`.

**Cost.** None.
