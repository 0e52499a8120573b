# A file outgrows its list of servers into another pool

**Found by.** An independent tester (a model).

**Symptom.** A file with `setstripe -o 0-2` outgrew those servers, and its replicas moved to another pool. `getstripe` still printed `servers 0,1,2`.
With `-p` for the same servers, the write got `ENOSPC`.

**Cause.** The list is only a preference in `choose_target` (`planning/src/placement.rs`), and `-o` clears the file's pool,
so every pool is eligible.

**Fix.** If one pool has all listed servers, the file is placed as one of that pool, also by `ok-to-stop`. It can still leave its list for that pool's other servers, which a
failover and a drain need. Storing the pool with the list was rejected, because existing files would lack it.

**Test.** `space::headroom::a_file_that_outgrows_its_list_of_servers_stays_in_their_pool`.

**Cost.** Such a file gets `ENOSPC` when its pool is full, and fails over only within it.
