# A file outgrows its list of servers into another pool (open)

**Found by.** An independent tester (a model).

**Symptom.** A file with `setstripe -o 0-2` outgrew those servers, and its replicas moved to another pool. `getstripe` still printed `servers 0,1,2`.
With `-p` for the same servers, the write got `ENOSPC`.

**Cause,** as read from the source. The list is only a preference in `choose_target` (`planning/src/placement.rs`), and `-o` clears the file's pool,
so every pool is eligible.

**Open:** no fix attempted yet.

**Test.** The expected-failure test `full_server_list_spills_into_other_pool`.
