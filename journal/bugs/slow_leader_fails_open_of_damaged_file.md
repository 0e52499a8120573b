# `slow_leader_fails_open_of_damaged_file`

**Found by.** `a_damaged_file_gets_its_exact_size_when_its_servers_return`, once in CI. It passed 96 repetitions under load.

**How it showed.** `open` of a sealed file with a lost object failed with `EIO`. A script that pauses the metadata replicas for 0.7 s
gave that error on real processes, and none without the pauses or with the fix. The log of the CI run fits this cause, but does not prove it.

**Cause.** A mount that had no page lease from the leader within 250 ms turned to a coordinator. That takes a subscription at every
object, and the lost object's error failed the call.

**Fix.** The lease of such a file waits for the leader, as that of a file without objects does.

**Elsewhere.** The size of a sealed file was confirmed by its first object, even if that one was lost. Any other now confirms it.

**Tests.** `the_page_lease_of_a_sealed_file_with_a_lost_object_waits_for_a_slow_leader` and
`a_read_finds_the_end_of_a_sealed_file_whose_first_object_is_lost`. Both fail without the fix.

The cluster test also failed in 2 of about 340 runs under load because it lost two objects. Its set-up now checks the placement that it assumes.

**Cost.** In a metadata outage, page faults and `sendfile` of a damaged file wait instead of failing.
