# A pause or a limited fill held the rebuild of a coded file

**Found by.** An independent tester (a model).

**Symptom.** With six servers and `migration pause --all`, a removed server's data was not rebuilt.

**Cause.** Without a free failure domain the repair is a repack, which was paused, queued and weighted like a drain, and waited for any
running fill.

**Fix.** `pause --all` exempts a repair's repack. While a shard has no destination, the file's fill ignores its limit and pause, and it and
the repack have a repair's priority.

**Test.** In `crates/system-tests/tests/system/shard_syncs/repair_priority.rs`:
`a_pause_of_all_migrations_does_not_hold_the_repack_that_repairs_a_file` and `a_fill_that_a_repair_waits_for_ignores_its_limit_and_pause`.

**Cost.** Those fills take a repair's share of the disks.
