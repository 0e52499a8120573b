# `local_metadata_add_returns_before_nodes_record_address`

**Found by.** An independent tester (a model).

**How it showed.** Hang, plain use: in a `cluster up` cluster only, replacing the metadata replicas in quick succession cuts off all running storage servers.

**Promise.** N5; docs/operator/operations.md: "`metadata add` returns once the running nodes have recorded the address." It returns in 0.2 to 0.6 s. After three
additions and removals, a write hangs (20 s observed), and `status` has `METADATA_UNVERIFIED` and `DATA_UNAVAILABLE`.

**Frequency.** 1 of 3 runs of this script on loaded CPUs, and once in an earlier variant. The control passed (1 of 1, so weak evidence). 7b16ad1: 1 of 1.
The commands must fit between two of the nodes' polls, which are 5 s apart, so one pass proves no fix.

**Cause.** crates/stripefs/src/commands/nodes/metadata.rs:76 skips the wait if `is_local`. With a HOST:PORT argument it waits.

**Elsewhere** (from the source). That wait is only a sleep, so it does not cover a node that is paused or cut off meanwhile.

**Fix.** The command also waits in a local cluster. A node that is paused or cut off during that wait is still not covered.

**Test.** `metadata_replica_is_replaced_online` checks that the command outlasts the nodes' poll interval. Without the wait, it failed at that check.

**Cost.** A local `metadata add` takes as long as any other.
