# An overloaded primary is replaced

**Finder.** The simulator's `--load primary-overload`, in 5 of 5 seeds. It has not been shown on real processes.

**Symptom.** 200 mounts read one range at twice the rate that its primary can serve. After about 2 s, the leader replaces that server in its write sets.

**Cause.** A storage server's heartbeats wait for its CPU behind the reads. The leader takes their round trip for a slow link or CPU (`planning/src/cluster/slow_targets.rs`),
and avoids the server's targets. The readers follow the object to its next primary.

**Fix.** Open. The server would have to admit reads by its CPU time, or report that it is busy.

**Test.** `a_primary_with_twice_its_load_keeps_its_role_and_recovers` is an expected failure.
