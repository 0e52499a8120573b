# `mirror extend` refused a file of a renamed pool

**Found by.** An independent tester (a model).

**How it showed.** "3 copies need as many failure domains, and the file may use 0", beside four healthy servers.

**Cause.** The command counted only the domains of the file's recorded pool.

**Fix.** If that pool has no active server, it counts those of all pools. A command in the log of an earlier version keeps its refusal.

**Test.** `a_file_of_a_renamed_pool_gets_another_copy`. Without the fix, it failed with the message above.

**Cost.** None.

**Limit.** By the source, `migrate` to a requested code or over two copies still needs `-p` for such a file.
