# A removed server that reached a follower served old bytes without a limit

**Found by.** A reviewer (a model).

**How it showed.** As in [the first case](removed_server_serves_stale_reads.md), but the server was cut off only from the metadata
leader. All 31 reads were stale.

**Cause.** The leader accepted every relayed heartbeat, which renewed the lease, and its wait counted only from the last direct one.

**Fix.** A relayed heartbeat of a removed or replaced process is refused, which ends that process. The wait counts from the last
heartbeat of either kind.

**Test.** `a_relayed_heartbeat_extends_the_lease_only_until_the_removal`.

**Cost.** None.
