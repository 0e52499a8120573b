# A reload of mounts with idle, open large files overloads all storage servers

**Found by.** An independent tester (a model).

**Symptom.** Eight mounts with 1,280 open files of 33 objects each got one SIGHUP. The servers' two CPUs were still saturated 40 s later. Writes took
14 to 16 s, and 10 to 13 s on a mount that was not reloaded.

**Cause,** as read from the source. A new worker treats each lease of its predecessor as recalled (`client/src/session/page_leases.rs`), and asks the
leader for no lease on an unsealed file. So each file goes to a coordinator, [as after a leader failure](leader_failure_beside_idle_large_files.md).

**Fix.** [One channel for each mount, and watches](../idle-leases.md), which has the costs. Writes took at most 2.6 s. The servers can stay busy for over 40 s, while the new workers query and subscribe at every object.

**Tests.** `idle_traffic_does_not_grow_with_files_or_objects`, and the simulator's load `client-restart`.
