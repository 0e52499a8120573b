# Idle readers of large files that are being written overload all storage servers

**Found by.** An independent tester (a model).

**Symptom.** Eight mounts kept 768 files of 33 objects open for writing, and other mounts opened them for reading. About 100 idle descriptors
saturated the two CPUs of 13 servers. Opens took 34 to 47 s, and an unrelated mount's writes 16 to 20 s. With each descriptor closed after its read,
no call took over 3.5 s.

**Cause,** as read from the source. A reader of an unsealed file subscribes at every object every 0.4 s, also while it makes no call
(`client/src/open_file/lease_holder.rs`). The limit of 256 leases does not apply, because `avoid_coordinator` is false for a holder without a lease of
the leader. Waiting subscriptions then request layouts and report primaries (`open_file/attempt.rs`), which adds load.

**Fix.** [One channel for each mount, and watches](../idle-leases.md), which has the costs. The slowest call took 1.5 to 3.6 s.

**Tests.** `idle_traffic_does_not_grow_with_files_or_objects`.
