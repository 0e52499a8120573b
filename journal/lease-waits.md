# Waits in series

**Decision.** Only a call's reply waits for a lease to expire. Everything before the commit waits at most 1 s for a holder, so the
storage work, a failover and all other leases overlap with the one expiry. The cost is that the unsynced mapped stores of a mount that
is silent for over 1 s, instead of 3.5 s, can land after another client's write of the same bytes.

| Stall | Cause | Now |
|---|---|---|
| Seed 4396 | A write waited 3.5 s for a dead mount's dirty pages, and only then met a stalled disk. | It commits after 1 s. |
| Seed 63745 | A deposed leader held a request for 3.4 s, waiting for mounts that had gone to its successor. A dead client's lease followed. | The end of a term answers every request with `NotLeader`. |
| Holders at the leader and at a coordinator | A truncate recalled them in turn, and so did a write, because both waits shared one queue. | They are recalled at the same time. |
| `kill-mount`, 5.01 to 5.03 s | The calls would have hung forever; the harness ended them with `umount -f` after 5 s. A killed worker keeps its device while an invalidation waits for a page, whose read waits for the worker. | A third process fails the requests, and the harness no longer helps. |

## Options that were not built

- **A lease under 3 s.** A holder must keep its lease through a failover.
- **Counting the two seeds as double failures.** Their faults began 3.1 and 3.3 s apart, but `status` reported full redundancy.
- **Aborting the connection** of a killed mount. That needs root or a mounted `fusectl`, and `umount -f` uncovers the local directory.

A second failure within about 1 s of a mount's death can still add that second to its own stall.

## A raise that waits for a parked read

`NOTIFY_STORE` locks the last page, which a parked read can hold. Two cycles lasted until the lease expired, without a fault.

| The read waited for | Attempt 1a8b893, reverted |
|---|---|
| A local truncate, because of a deferred size. The truncate waited for the recall that needed the raise. | The raise is omitted if the kernel's size is large enough. Otherwise that size is not too large, and the read continues. |
| `statx` to show the raised size, which a truncate's reply had lowered again | That reply waits up to 0.5 s for the growth. |

The load was `ftruncate` and `sendfile` on one mount and `io_uring` writes on two, on eight files for 12 s. All 5 runs stalled before,
and none of 10 after. From the source, the first cycle remains possible while an older reply is unapplied, and the second after the 0.5 s.

The attempt was reverted because two of six harness runs with it had a wrong result, and none of six without it. See
[fault-audit.md](fault-audit.md#coded-files-on-one-machine).
It was not their cause; [parked-reads.md](parked-reads.md) has the fix of both.
