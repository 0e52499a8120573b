# The renewals of nearly idle mounts saturated the leader

**Found by.** An independent tester (a model).

**Symptom.** 400 mounts each made one cached `stat` in 10 s. The leader used 0.27 to 0.30 cores, against 0.14 for the same calls from 20 mounts. With
0.09 cores for each replica, calls took 26 to 28 s, against 0.5 s.

**Cause.** One call kept a mount's read leases in use for 15 s, during which it called the leader five times a second. Late renewals let the caches lapse, so
cached calls went to the leader too. Heartbeats waited behind all of these, so the leader handed over about every 4 s, and each successor was saturated in turn.

**Fix.** [One poll for each mount, and a queue that heartbeats and polls pass](../leader-load.md). In three runs the slowest call took 0.9 to 1.7 s, without a transfer.

**Tests.** `polls::an_active_mount_calls_the_leader_under_one_and_a_half_times_a_second_with_any_number_of_files` in virtual time, and the metadata service's
`overload::polls_pass_a_backlog_other_clients_take_turns_with_it_and_its_rest_is_refused`.

**Cost.** New requests. A dead client's leases end up to 1 s later. Mounts of 0.5.0 keep their rate.
