# A stopped coordinator

**Decision.** Subscriptions carry a digest of their coordinator's holders, and each holder reports its departure to the file's oldest
object. Writers stop waiting for a stopped coordinator once all have left. [leases.md](../docs/internals/leases.md#page-leases) has the rule.

## Problem

Only the coordinator knew its holders. When it stopped, a writer had to assume that one of them was cut off, and waited for the
subscriptions to expire, although every holder had moved within the failover.

## Options

Only the last was built. The others were rejected by reasoning.

| Option | Why not |
|---|---|
| A shorter lease | A holder must keep its lease through a failover, since nothing protects the kernel's size without one. |
| A list of holders in each subscription | Every confirmation and every reply to a write would carry 3,000 IDs. |
| Two coordinators for each holder | Twice the polls, and routes would need the secondaries. |
| A digest, and departures at the oldest object | Chosen. It costs three integers per subscription, and one request per released lease. |

A holder reports a release that the coordinator has answered too. Otherwise the last digest would count a holder that no longer exists.
If the departures do not match the digest, for example after a lost reply, the writer waits for the expiry as before.

## Numbers

The slowest call per fault in the harness, in seconds. The runs after the change used a debug build on a busy machine.

| Fault | Before | After |
|---|--:|--:|
| Rolling restart | up to 5.4 | up to 0.8 (22 restarts) |
| A killed storage server | 3.1 to 3.9 | 1.1 median, up to 1.7 (7 faults) |
| A paused storage server | up to 6.5 | 1.4 median, up to 1.5 (7 faults) |

## Wrong guess

**It suffices that the oldest object lists no holder.** A new holder's subscription can reach the written object before the write, and the
oldest object after the writer's question. So the writer compares versions.
