# A SIGHUP every second stalled a truncate of a mapped file

**Found by.** A developer (a model), from an earlier report of one 45 s stall.

**How it showed.** Two mounts each stored to a mapping of one file and truncated it in a loop. One got a SIGHUP every second, and its `ftruncate` lasted until 3 s after the last: 14.3 s with 12 signals.

**Cause,** by the source. A resent truncate waits for the predecessor's page lease. The worker releases that only after the dirty pages are written back, which the truncate prevents. So it waits for the expiry, and each
new worker left a new lease behind.

**Fix.** The supervisor delays a SIGHUP until the worker has released the inherited leases, for at most 5 s. The longest truncate then took 3.7, 4.0 and 5.4 s, the last on overloaded CPUs. One reload can still cost 3.5 s.

**Test.** `lost_lease::reload_waits_until_the_inherited_leases_are_released_or_have_expired`.

**Cost.** A reload that closely follows another, or does so in an outage, starts later. A supervisor of 0.5.0 does not wait.

**Rejected attempt.** The longest truncate took 5.1 s with [a backing inode](../backing-inode.md), which had other wrong answers.
