# A leader failure beside idle, open large files overloads all storage servers

**Found by.** An independent tester (a model).

**Symptom.** Eight mounts kept 1,024 files of 33 objects open for writing, and the leader lost power. The 13 servers went from 0.25 cores to the
saturation of their two CPUs, and running servers were declared down. Writes took 26 to 74 s, also on another mount. With files of one object they
took 0.1 s.

**Cause,** as read from the source. An overdue renewal moves every page lease to a coordinator, and an unsealed file gets no new lease of the leader.
Each lease then subscribes at all objects every 0.4 s (`client/src/open_file/lease_holder.rs`): 84,000 calls a second here. The limit of 256 counts
one mount's leases, not objects. Late subscriptions report primaries, and those failovers sustain the overload.

**Fix.** [One channel for each mount, and watches](../idle-leases.md), which has the costs. Writes took at most 0.3 s, and the servers were idle again after 15 to 20 s.

**Tests.** `a_thousand_leases_outlast_a_metadata_outage`, and the simulator's load `leader-failure`.
