# A SIGHUP every second stalls a truncate of a mapped file (open)

**Found by.** A developer (a model), from an earlier report of one 45 s stall.

**How it showed.** Two mounts each stored to a mapping of one file and truncated it in a loop. One got a SIGHUP every second for 60 s, and its `ftruncate` took 63 s.
Its stores and writes waited too. No call failed. Without signals the longest call took 3.7 s, and with one every 9 s, 4.1 s. Three loads without truncates stayed within 0.3 s.

**Cause.** Not confirmed. The durations suggest that the two mounts' truncates wait for each other until a page lease ends after 3.5 s, and that each new worker restarts that time.

**Fix.** None was built. A minimum interval between replacements would only hide the cause, and delay upgrades. Releasing the old worker's page leases
before the kernel has dropped its pages could return old bytes. The stall ends about 3 s after the last signal.

**Test.** The expected-failure test `repeated_reloads_stall_truncate`.

**Rejected attempt.** The longest truncate took 5.1 s with [a backing inode](../backing-inode.md), which had other wrong answers.
