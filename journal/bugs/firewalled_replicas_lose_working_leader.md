# A working leader resigns although no other replica can be elected

**Found by.** An independent tester (a model).

**How it showed.** All metadata machines dropped or rejected new connections, and kept the established ones. After at most 3 s there was no
leader, and `mkdir` on a connected mount waited for the rest of the fault.

**Cause.** A regression of 33747d49. `wait_until_unreachable` in `crates/consensus/src/raft/reachability.rs` ends the term when the
followers' `probe_port` fails, without a check that any successor accepts connections. By the source, `EMFILE` on the followers or a limit
on the connection rate also fails that probe.

**Fix.** A follower's failure counts only if the leader's own probe of that follower succeeds.

**Test.** `a_leader_stays_if_no_follower_accepts_connections_either`, which failed without the fix.

**Cost.** None.
