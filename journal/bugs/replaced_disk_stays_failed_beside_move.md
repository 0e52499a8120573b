# `replaced_disk_stays_failed_beside_move`

**Found by.** An independent tester (a model). It is open, no fix was tried, and 0.3.0 has it too.

**How it showed.** A source disk of a coded file's slow migration was replaced. `wait` succeeded, but `status` still advised replacing it.

**Cause.** A moving shard refers to its origin until the swap, and `list_servers` reports every lost target that is referenced as failed.

**Test.** The expected-failure case of this name.
