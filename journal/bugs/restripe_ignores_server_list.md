# A restripe succeeded with data outside its list of servers

**Found by.** An independent tester (a model).

**Symptom.** `migrate -o 4-5 -c 2` with server 5 stopped exited with 0, and used other servers.

**Cause.** A fill uses the allocator of writes, for which the list is only a preference.

**Fix.** `plan_restripe` aborts if any planned target is outside the requested placement.

**Test.** In `crates/system-tests/tests/system/shard_syncs/placement.rs`: `a_restripe_aborts_instead_of_using_a_server_outside_its_list`.

**Cost.** Such a command must be repeated once the server is back.
